// Prints the median time of one receive call in nanoseconds, for 1,200 bytes that are already
// queued. Run it directly and under `mpdgram exec` to compare.

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <vector>

#include <fmt/format.h>

#include "base/receipt_format.h"
#include "runtime/io/clock.h"
#include "runtime/io/clock_id.h"

namespace mpdgram {
namespace {

constexpr int kBurstSize = 32;
constexpr int kBurstCount = 3000;
constexpr std::size_t kPayloadSize = 1200;

struct LoopbackSocket {
  LoopbackSocket() {
    socklen_t size = sizeof(address);
    if (bind(descriptor, get_name(), size) != 0 ||
        getsockname(descriptor, get_name(), &size) != 0) {
      std::abort();
    }
  }
  sockaddr* get_name() { return reinterpret_cast<sockaddr*>(&address); }

  int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

/// Times `receive_burst`, which takes the kBurstSize datagrams of as many calls of `send_datagram`.
void measure_case(std::string_view name, const auto& send_datagram, const auto& receive_burst) {
  std::vector<Duration> times;
  for (int burst = 0; burst < kBurstCount; ++burst) {
    for (int index = 0; index < kBurstSize; ++index) {
      send_datagram();
    }
    const TimePoint start_time = io::read_host_time();
    receive_burst();
    times.push_back(io::read_host_time() - start_time);
  }
  std::ranges::sort(times);
  fmt::print("{:28}{:6}\n", name, times[times.size() / 2].count() / kBurstSize);
}

void measure_cases() {
  LoopbackSocket sender;
  LoopbackSocket receiver;
  std::array<std::byte, 2048> buffer{};
  const auto make_reader = [&](int descriptor, bool polls = false) {
    return [&buffer, descriptor, polls] {
      for (int index = 0; index < kBurstSize; ++index) {
        pollfd request{descriptor, POLLIN, 0};
        if ((polls && poll(&request, 1, -1) != 1) ||
            read(descriptor, buffer.data(), kPayloadSize) < 0) {
          std::abort();
        }
      }
    };
  };
  const auto read_batch = [&] {
    iovec vector{buffer.data(), buffer.size()};
    std::array<mmsghdr, kBurstSize> messages{};
    messages.fill({{.msg_iov = &vector, .msg_iovlen = 1}});
    recvmmsg(receiver.descriptor, messages.data(), messages.size(), 0, nullptr);
  };
  measure_case(
      "file, read", [] {}, make_reader(open("/dev/zero", O_RDONLY)));

  struct {
    receipts::Header header;
    std::array<std::byte, kPayloadSize> payload{};
  } datagram;
  datagram.header.clock_id = io::read_clock_id();
  constexpr std::chrono::microseconds kLifetime = std::chrono::hours{1};
  datagram.header.remaining_us = kLifetime.count();
  datagram.header.deadline_ns = (io::read_host_time() + kLifetime).time_since_epoch().count();
  datagram.header.receipt_port = ntohs(sender.address.sin_port);
  const auto make_sender = [&](const auto& data) {
    return [&] {
      recv(sender.descriptor, nullptr, 0, 0);  // Removes a receipt.
      sendto(sender.descriptor, &data, sizeof(data), 0, receiver.get_name(), sizeof(sockaddr_in));
    };
  };
  const auto measure_socket = [&](const std::string& name, const auto& data) {
    measure_case(name + ", read", make_sender(data), make_reader(receiver.descriptor));
    measure_case(name + ", poll and read", make_sender(data),
                 make_reader(receiver.descriptor, true));
    measure_case(name + ", recvmmsg", make_sender(data), read_batch);
  };
  measure_socket("other UDP", datagram.payload);
  measure_socket("channel", datagram);
}

}  // namespace
}  // namespace mpdgram

int main() { mpdgram::measure_cases(); }
