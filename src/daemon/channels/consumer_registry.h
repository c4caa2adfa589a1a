#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "daemon/channels/consumer_queue.h"

namespace mpdgram::daemon {

/// What all workers know about an application's socket, or about a destination address.
struct Consumer {
  // The sums over its instances of ConsumerShare.
  std::atomic<std::size_t> flow_count = 0;
  std::atomic<std::size_t> unread_flow_count = 0;
  std::atomic<std::size_t> unread_size = 0;
  // For a destination, the times of the latest ICMP error and of the latest receipt.
  std::atomic<TimePoint> error_time = kDistantPast;
  std::atomic<TimePoint> receipt_time = kDistantPast;
  /// Guards `queue`. Hold it while taking a sample: reordered samples would count as a read.
  std::mutex mutex;
  ConsumerQueue queue;  ///< For a socket.
  // For a socket, and guarded too: the latest result of ChannelHost::is_announced, and its time.
  bool is_announced = false;
  TimePoint announcement_check_time = kDistantPast;
  bool is_wrapped = false;  ///< See ConsumerMonitor::is_wrapped.
  /// Of the first send since the announcement has ended.
  TimePoint unannounced_send_time = kNever;
  std::atomic<bool> has_logged_missing_receipts = false;  ///< For a socket.
};

/// Gives all workers the same Consumer, so that they detect a stall together. Thread-safe.
class ConsumerRegistry {
 public:
  [[nodiscard]] std::shared_ptr<Consumer> find_socket(TimePoint now, std::uint64_t cookie) {
    return find_or_create_consumer(now, {cookie, {}});
  }
  [[nodiscard]] std::shared_ptr<Consumer> find_destination(TimePoint now,
                                                           const SocketAddress& address) {
    return find_or_create_consumer(now, {0, address});
  }

 private:
  using Key = std::pair<std::uint64_t, SocketAddress>;
  /// A stall outlasts the flows that detected it.
  static constexpr Duration kRetention = 60s;

  std::shared_ptr<Consumer> find_or_create_consumer(TimePoint now, const Key& key) {
    const std::scoped_lock lock{mutex_};
    auto& [consumer, use_time] = consumers_[key];
    use_time = now;
    if (!consumer) {
      consumer = std::make_shared<Consumer>();
      std::erase_if(consumers_, [&](const auto& entry) {
        return entry.second.first.use_count() == 1 && now > entry.second.second + kRetention;
      });
    }
    return consumer;
  }

  std::mutex mutex_;
  std::map<Key, std::pair<std::shared_ptr<Consumer>, TimePoint>> consumers_;
};

}  // namespace mpdgram::daemon
