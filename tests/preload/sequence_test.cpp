// Seeded random sequences of calls. A reference socket gets the same payloads without headers, and
// is read without the library, so the kernel gives the expected result of each call.

#include <dlfcn.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/wait.h>

#include <map>
#include <random>

#include "preload/channel_fixture.h"

namespace mpdgram::preload {
namespace {

constexpr Duration kReceiveTimeout = 20ms;
constexpr std::size_t kMaxBatchSize = 4;

/// libc's recvmsg. dlsym would return the library's.
ssize_t receive_from_kernel(int descriptor, msghdr& message, int flags) {
  static const auto function = [] {
    void* const libc = dlopen(LIBC_SO, RTLD_LAZY);
    void* const symbol = dlvsym(libc, "recvmsg", "GLIBC_2.2.5");
    return reinterpret_cast<decltype(&recvmsg)>(
        symbol != nullptr ? symbol : dlvsym(libc, "recvmsg", "GLIBC_2.17"));
  }();
  return function(descriptor, &message, flags | MSG_DONTWAIT);
}

/// The buffers of one message, and the result of a call for it.
struct Message {
  msghdr make_header(std::size_t capacity, bool has_name) {
    buffer = {data.data(), capacity};
    return {has_name ? &source : nullptr, has_name ? socklen_t{sizeof(source)} : 0, &buffer, 1};
  }

  std::array<char, 64> data{};
  sockaddr_in source{};
  iovec buffer{};
  ssize_t size = -1;
  int flags = 0;
};

/// In shared memory, because a child process may make the call.
struct CallResult {
  int value = 0;
  int error_number = 0;
  std::array<Message, kMaxBatchSize> messages{};
};

class SequenceTest : public ChannelTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    application.set_option(SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_usec = kReceiveTimeout / 1us});
    replace_epoll_instance();
  }
  void TearDown() override {
    close(epoll_descriptor_);
    munmap(&result_, sizeof(result_));
  }

  void run_step() {
    switch (const int choice = draw_number(20); choice) {
      case 0:
        is_blocking_ = draw_number(4) == 0;
        fcntl(descriptor, F_SETFL, is_blocking_ ? 0 : O_NONBLOCK);
        return;
      case 1:
        return replace_descriptor();
      case 2:
      case 3:
      case 4:
        return std::this_thread::sleep_for(expiry_time_ - io::read_host_time());
      case 5:
      case 6:
      case 7:
        return check_readiness(choice - 5);
      case 8:
      case 9:
        return check_size();
      case 10:
      case 11:
      case 12:
        return check_receive(MSG_PEEK);
      case 13:
      case 14:
      case 15:
        return check_receive(0);
      default:
        return send_next_datagram();
    }
  }

  int revocation_count = 0;

 private:
  struct SentDatagram {
    std::string payload;
    TimePoint deadline;
    bool was_shown = false;
  };

  int draw_number(int count) { return static_cast<int>(random_() % count); }

  void send_next_datagram() {
    if (sent_.size() > head_index_ + 20) {
      return;
    }
    // The first byte is the index, so that every peek identifies its datagram.
    const std::string payload =
        std::string(1 + 2 * draw_number(3), static_cast<char>('0' + sent_.size() % 64));
    const Duration lifetime =
        std::array{kLive, kExpired, Duration{4ms}, Duration{4ms}, Duration{4ms}}[draw_number(5)];
    const receipts::Header header = make_header(std::to_string(sent_.size()), lifetime);
    sent_.push_back({payload, TimePoint{Duration{header.deadline_ns.value()}}});
    expiry_time_ = io::read_host_time() + 4ms;
    const LoopbackSocket& sender = draw_number(2) == 0 ? daemon : second_daemon_;
    sender.send_to(application, encode_datagram(header, payload));
    sender.send_to(reference_, payload);
  }

  void replace_epoll_instance() {
    close(epoll_descriptor_);
    epoll_descriptor_ = epoll_create1(0);
    epoll_event event{EPOLLIN, {.u64 = random_()}};
    ASSERT_EQ(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event), 0);
    is_registration_open_ = true;
  }

  void replace_descriptor() {
    const int choice = draw_number(4);
    if (choice >= 2) {
      return replace_epoll_instance();
    }
    int& target = choice == 0 ? epoll_descriptor_ : descriptor;
    close(std::exchange(target, dup(target)));
    application.descriptor = descriptor;
    is_registration_open_ &= choice == 0;
  }

  /// Runs `call`, and checks what it has discarded. It has consumed the first `count_reads()`
  /// messages of `result_`.
  void run_call(const auto& call, const auto& count_reads) {
    result_ = {};
    const auto store_result = [&] {
      result_.value = static_cast<int>(call());
      result_.error_number = errno;
    };
    start_time_ = io::read_host_time();
    if (draw_number(16) > 0) {
      store_result();
    } else if (const pid_t child = fork(); child == 0) {
      store_result();
      _exit(0);
    } else {
      waitpid(child, nullptr, 0);
    }
    end_time_ = io::read_host_time();
    std::multimap<std::size_t, std::string> receipts;
    for (const std::string& receipt : take_receipts()) {
      const std::size_t separator = receipt.find(' ');
      receipts.emplace(std::stoul(receipt.substr(separator)), receipt.substr(0, separator));
    }
    std::span reads{result_.messages.data(), static_cast<std::size_t>(count_reads())};
    for (const std::size_t end_index = peek_head_index(); head_index_ < end_index; ++head_index_) {
      const SentDatagram& datagram = sent_[head_index_];
      const auto receipt = receipts.extract(head_index_);
      const std::string type = receipt ? receipt.mapped() : "";
      if (!reads.empty() && reads.front().data[0] == datagram.payload[0]) {
        compare_message(reads.front());
        EXPECT_EQ(type, capacity_ >= datagram.payload.size() ? "read" : "");
        reads = reads.subspan(1);
      } else {
        EXPECT_LT(datagram.deadline, end_time_ + 2ms);
        EXPECT_EQ(type, datagram.was_shown ? "" : "expired");
        msghdr message{};
        receive_from_kernel(reference_.descriptor, message, 0);
        is_revoked_ |= is_reported_;
      }
    }
    EXPECT_THAT(receipts, IsEmpty());
    EXPECT_TRUE(reads.empty());
  }
  void run_call(const auto& call) {
    run_call(call, [] { return 0; });
  }

  [[nodiscard]] std::size_t peek_head_index() const {
    receipts::Header header;
    iovec buffer{&header, sizeof(header)};
    msghdr message{.msg_iov = &buffer, .msg_iovlen = 1};
    return receive_from_kernel(descriptor, message, MSG_PEEK) < 0
               ? sent_.size()
               : std::stoul(reinterpret_cast<const char*>(header.token.data()));
  }

  /// Repeats the call for `message` on the reference socket, and checks it against the reports.
  void compare_message(const Message& message) {
    Message expected;
    msghdr header = expected.make_header(capacity_, has_name_);
    EXPECT_EQ(message.size, receive_from_kernel(reference_.descriptor, header, flags_));
    EXPECT_EQ(message.flags, header.msg_flags);
    EXPECT_EQ(message.data, expected.data);
    EXPECT_EQ(message.source.sin_port, expected.source.sin_port);
    EXPECT_GT(sent_[head_index_].deadline, start_time_);
    const std::size_t size = sent_[head_index_].payload.size();
    EXPECT_EQ(told_index_.value_or(head_index_), head_index_);
    if (told_size_ == 0U) {
      EXPECT_TRUE((flags_ & MSG_PEEK) != 0 || size <= capacity_);
    } else {
      EXPECT_EQ(told_size_.value_or(size), size);
    }
    clear_reports();
  }

  void clear_reports() {
    is_reported_ = is_revoked_ = false;
    told_index_ = told_size_ = std::nullopt;
  }

  [[nodiscard]] bool is_empty() const { return head_index_ == sent_.size(); }

  void check_readiness(int function) {
    run_call([&] {
      pollfd request{descriptor, POLLIN, 0};
      fd_set readers{};
      FD_SET(descriptor, &readers);
      timeval timeout{};
      epoll_event event{};
      if (function == 2) {
        return epoll_wait(epoll_descriptor_, &event, 1, 0);
      }
      return function == 0 ? poll(&request, 1, 0)
                           : select(descriptor + 1, &readers, nullptr, nullptr, &timeout);
    });
    EXPECT_EQ(result_.value, is_empty() ? 0 : 1);
    if (result_.value == 1) {
      is_reported_ = true;
      told_size_ = told_size_ == 0U ? std::nullopt : told_size_;
      EXPECT_TRUE(sent_[head_index_].deadline > start_time_ ||
                  (function == 2 && !is_registration_open_));
    } else if (is_blocking_ && !told_index_ && !told_size_) {
      is_reported_ = false;  // The call has withdrawn an earlier event.
    }
  }

  void check_size() {
    run_call([&] { return read_next_size(descriptor); });
    const auto size = static_cast<std::size_t>(result_.value);
    if (is_revoked_ && told_index_) {
      EXPECT_EQ(size, sent_[*told_index_].payload.size());
    } else if (!is_empty()) {
      EXPECT_EQ(size, sent_[head_index_].payload.size());
    } else if (!is_revoked_ || is_blocking_) {
      EXPECT_EQ(size, 0);
    }
    is_reported_ |= size > 0;
    told_size_ = size > 0 ? std::optional{size} : std::nullopt;
  }

  void check_receive(int peek_flag) {
    flags_ = peek_flag | (draw_number(2) == 0 ? MSG_TRUNC : 0);
    capacity_ = std::array{1, 3, 64}[draw_number(3)];
    has_name_ = draw_number(3) == 0;
    const std::size_t count = peek_flag == 0 && draw_number(3) == 0 ? kMaxBatchSize : 1;
    run_call([&] { return receive_messages(count); },
             [&] { return peek_flag == 0 ? std::max(result_.value, 0) : 0; });
    const Message& message = result_.messages.front();
    const bool is_probe = peek_flag != 0 && capacity_ == 1 && !has_name_ && !is_blocking_;
    if (result_.value < 0) {
      EXPECT_EQ(result_.error_number, EAGAIN);
      revocation_count += is_revoked_ ? 1 : 0;
      if (!is_revoked_) {
        EXPECT_TRUE(is_empty());
        EXPECT_TRUE(!is_blocking_ || end_time_ - start_time_ > kReceiveTimeout / 3);
      }
      EXPECT_FALSE(is_probe && is_reported_) << "a probe contradicts a report";
      clear_reports();
    } else if (peek_flag != 0 && message.data[0] == '\0') {
      EXPECT_TRUE(is_probe && is_revoked_);
      told_index_ = message.size == 0 ? std::nullopt : told_index_;
      told_size_ = message.size;
    } else if (peek_flag != 0) {
      compare_message(message);
      SentDatagram& datagram = sent_[head_index_];
      datagram.was_shown |= capacity_ > 1 || datagram.payload.size() == 1;
      is_reported_ = true;
      told_index_ = head_index_;
    }
  }

  int receive_messages(std::size_t count) {
    std::array<mmsghdr, kMaxBatchSize> headers{};
    for (std::size_t index = 0; index < count; ++index) {
      headers[index].msg_hdr = result_.messages[index].make_header(capacity_, has_name_);
    }
    const int filled_count =
        TEMP_FAILURE_RETRY(recvmmsg(descriptor, headers.data(), count, flags_, nullptr));
    for (int index = 0; index < filled_count; ++index) {
      result_.messages[index].size = headers[index].msg_len;
      result_.messages[index].flags = headers[index].msg_hdr.msg_flags;
    }
    return filled_count;
  }

  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  LoopbackSocket second_daemon_;
  LoopbackSocket reference_;
  int epoll_descriptor_ = -1;
  bool is_registration_open_ = false;  ///< The descriptor that the epoll instance has got.
  bool is_blocking_ = true;
  std::vector<SentDatagram> sent_;
  std::size_t head_index_ = 0;
  TimePoint expiry_time_;

  // The latest call.
  CallResult& result_ = *static_cast<CallResult*>(
      mmap(nullptr, sizeof(CallResult), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  TimePoint start_time_;
  TimePoint end_time_;
  int flags_ = 0;
  std::size_t capacity_ = 0;
  bool has_name_ = false;

  // What the program has been told since its latest read.
  bool is_reported_ = false;
  bool is_revoked_ = false;  ///< A datagram was discarded since.
  std::optional<std::size_t> told_index_;
  std::optional<std::size_t> told_size_;
};

TEST_P(SequenceTest, CallsAgreeWithKernelAndWithEarlierReports) {
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    run_step();
  }
  RecordProperty("revocation_count", revocation_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SequenceTest, testing::Range(0, 8));

}  // namespace
}  // namespace mpdgram::preload
