#pragma once

#include "daemon/channels/channel_counters.h"
#include "daemon/channels/consumer_queue.h"

namespace mpdgram::daemon {

/// One robot's part of the unread datagrams in an application's socket. The socket is a FIFO, so a
/// robot that sends more than the application can read would delay and displace all others.
class ConsumerShare {
 public:
  explicit ConsumerShare(std::shared_ptr<ConsumerBacklog> backlog);
  ConsumerShare(const ConsumerShare&) = delete;
  ConsumerShare& operator=(const ConsumerShare&) = delete;
  ~ConsumerShare();

  /// Returns why the flow must not add to `queue` now. If the application cannot keep up, a flow
  /// with more unread than the mean gets a window, which follows what is then read promptly. For
  /// `min_timeout`, see ConsumerQueue::is_stalled.
  [[nodiscard]] std::optional<ChannelDropReason> check_send(TimePoint now,
                                                            const ConsumerQueue& queue,
                                                            Duration min_timeout);
  void add_datagram(std::size_t payload_size);
  /// The datagram was in `queue` for `wait`.
  void remove_datagram(const ConsumerQueue& queue, std::size_t payload_size, Duration wait);

 private:
  /// Returns true if this flow has more unread than the mean of the socket's flows.
  [[nodiscard]] bool exceeds_mean() const;
  void start_window(TimePoint now);
  void set_unread_size(std::size_t size);

  std::shared_ptr<ConsumerBacklog> backlog_;
  std::size_t unread_size_ = 0;
  bool has_exceeded_mean_ = false;  ///< At the latest add_datagram.
  std::size_t window_size_ = 0;
  Duration window_duration_{};
  TimePoint window_expiry_ = kDistantPast;
};

}  // namespace mpdgram::daemon
