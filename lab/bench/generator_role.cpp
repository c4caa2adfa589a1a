#include <thread>

#include "lab/bench/roles.h"
#include "runtime/io/poller.h"

namespace mpdgram::bench {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds{1};
constexpr Duration kConnectTimeout = std::chrono::seconds{30};
/// Traffic continues after the measurement, while the gateway reads its counters.
constexpr Duration kCooldown = std::chrono::milliseconds{250};

class Generator {
 public:
  Generator(Transport& transport, const LoadConfig& config, std::span<const SenderConfig> robots)
      : poller_(get_or_throw(io::Poller::open())),
        payload_(config.payload_size),
        send_interval_(1 / (config.datagrams_per_second * robots.size())),
        datagrams_per_frame_(config.datagrams_per_frame) {
    for (const SenderConfig& robot : robots) {
      senders_.push_back(transport.open_sender(robot));
      if (const int descriptor = senders_.back()->get_descriptor(); descriptor >= 0) {
        get_or_throw(poller_.add_descriptor(descriptor, senders_.size() - 1));
      }
      process_inputs();
    }
  }

  void connect_senders() {
    const TimePoint deadline = io::read_host_time() + kConnectTimeout;
    for (const auto& sender : senders_) {
      while (!sender->poll_connection()) {
        if (io::read_host_time() > deadline) {
          throw std::runtime_error{"a benchmark robot did not connect within 30 s"};
        }
        wait_for_tick();
      }
    }
  }

  void fail_first_paths() {
    for (const auto& sender : senders_) {
      sender->fail_first_path();
    }
  }

  /// Continues the schedule that began at `start_time` until `end_time`, taking the senders in
  /// turn.
  void send_traffic(TimePoint start_time, TimePoint end_time) {
    std::uint64_t& index = next_datagram_index_;
    for (TimePoint now = io::read_host_time(); now < end_time; now = io::read_host_time()) {
      // The limit lets a generator that is behind schedule still read its feedback.
      const std::uint64_t end_index = index + std::max<std::size_t>(senders_.size(), 64);
      for (; index < end_index && start_time + get_offset(index) <= now; ++index) {
        const PayloadHeader header{start_time + get_offset(index), io::read_host_time()};
        std::memcpy(payload_.data(), &header, sizeof(header));
        senders_[index / datagrams_per_frame_ % senders_.size()]->send_datagram(payload_);
      }
      if (index == end_index) {
        next_tick_ = now;
      }
      wait_for_tick();
    }
  }

  /// Returns how many datagrams are scheduled before `offset` from the start time.
  [[nodiscard]] std::uint64_t count_scheduled(Duration offset) const {
    auto count = static_cast<std::uint64_t>(offset / send_interval_);
    while (get_offset(count) < offset) {
      ++count;
    }
    return count;
  }

  void wait_for_tick() {
    std::this_thread::sleep_for(next_tick_ - io::read_host_time());
    next_tick_ = io::read_host_time() + kTickInterval;
    process_inputs();
  }

 private:
  [[nodiscard]] Duration get_offset(std::uint64_t index) const {
    return std::chrono::round<Duration>(send_interval_ * (index - index % datagrams_per_frame_));
  }

  void process_inputs() {
    for (std::size_t count = 0; count < senders_.size();) {
      const auto tokens = poller_.wait_for_events(Duration::zero());
      for (const std::uint64_t token : tokens) {
        senders_[token]->process_input();
      }
      count += tokens.empty() ? senders_.size() : tokens.size();
    }
  }

  io::Poller poller_;
  std::vector<std::unique_ptr<Sender>> senders_;
  std::vector<std::byte> payload_;
  std::chrono::duration<double> send_interval_;
  std::size_t datagrams_per_frame_;
  TimePoint next_tick_;
  std::uint64_t next_datagram_index_ = 0;
};

}  // namespace

void run_generator(process::MessageChannel& parent, Transport& transport, const LoadConfig& config,
                   std::span<const SenderConfig> robots) {
  Generator generator{transport, config, robots};
  generator.connect_senders();
  parent.send_message({{"daemon_ids", transport.get_daemon_ids()}});
  while (!parent.has_message()) {
    generator.wait_for_tick();
  }
  const MeasurementWindow window = receive_window(parent, config);
  const TimePoint start_time = window.begin - config.warmup;
  if (config.has_path_failure) {
    generator.send_traffic(start_time, window.begin + config.duration / 2);
    generator.fail_first_paths();
  }
  generator.send_traffic(start_time, window.end + kCooldown);
  parent.send_message(generator.count_scheduled(config.warmup + config.duration) -
                      generator.count_scheduled(config.warmup));
  parent.receive_message();  // Keeps the connections until the parent ends this process.
}

}  // namespace mpdgram::bench
