#pragma once

#include "daemon/channels/consumer_registry.h"

namespace mpdgram::daemon {

/// One robot's part of the datagrams that an application has not read. Its socket is a FIFO, so a
/// robot that sends more than the application can read would delay and displace all others.
class ConsumerShare {
 public:
  /// A read after a longer wait narrows the window.
  static constexpr Duration kMinTargetWait = kMinStallTimeout * 2 / 5;

  explicit ConsumerShare(std::shared_ptr<Consumer> consumer);
  ConsumerShare(const ConsumerShare&) = delete;
  ConsumerShare& operator=(const ConsumerShare&) = delete;
  ~ConsumerShare();

  /// If this flow has more unread than the mean, limits it to a window that follows what is then
  /// read promptly. Call it while the application cannot keep up.
  void start_window(TimePoint now);
  /// Follows a receipt that passes `lost_count` datagrams. Losses that persist are an overflow of
  /// the application's buffer, so they start a window that grows slowly.
  void add_losses(TimePoint now, std::size_t lost_count);
  /// Returns false if the flow must not send. `is_nearly_full` refers to the application's buffer.
  [[nodiscard]] bool allow_send(TimePoint now, bool is_nearly_full);
  /// Returns true if more is unread than a burst of frames explains.
  [[nodiscard]] bool exceeds_burst() const;
  [[nodiscard]] bool has_other_flows() const { return consumer_->flow_count > 1; }

  void add_datagrams(const SendSize& size);
  /// `is_prompt` is true if they were read within the target wait.
  void remove_datagrams(TimePoint now, const SendSize& size, bool is_prompt);

 private:
  [[nodiscard]] bool exceeds_mean() const;
  void set_unread_size(std::size_t size);

  std::shared_ptr<Consumer> consumer_;
  std::size_t unread_size_ = 0;
  bool has_exceeded_mean_ = false;  ///< At the latest add_datagrams.
  double loss_ratio_ = 0;
  bool has_overflow_ = false;  ///< Losses have started the window.
  std::size_t window_size_ = 0;
  Duration window_duration_{};
  TimePoint prompt_read_time_ = kDistantPast;  ///< Of the latest.
  TimePoint window_expiry_ = kDistantPast;
};

}  // namespace mpdgram::daemon
