#pragma once

#include "daemon/channels/consumer_backlog.h"
#include "daemon/channels/socket_inspector.h"
#include "mpdgram/clock.h"

namespace mpdgram::daemon {

/// The datagrams of one send call.
struct SendSize {
  std::size_t datagram_count = 0;
  std::size_t byte_count = 0;
};

/// Infers from samples of an application's socket how much more it can take, what the
/// application has read, and whether it is stalled. Each worker has its own instance, and those of
/// one socket share `backlog`. Other processes may send to the same socket.
class ConsumerQueue {
 public:
  ConsumerQueue(TimePoint now, const SocketSample& sample,
                std::shared_ptr<ConsumerBacklog> backlog = std::make_shared<ConsumerBacklog>())
      : sample_(sample), sample_time_(now), backlog_(std::move(backlog)) {}

  /// Hold the lock from taking a sample until handle_sample returns: reordered samples of a
  /// growing queue would count as a read.
  [[nodiscard]] std::unique_lock<std::mutex> lock_backlog();
  /// Returns true if a sample should wait, because other workers sample the socket too.
  [[nodiscard]] bool can_postpone_sample(TimePoint now) const;
  void handle_sample(TimePoint now, const SocketSample& sample);
  /// Follows a sample that is the sum over sockets which are drained at different times. Such a sum
  /// never catches up, although no application is behind.
  void clear_lag() {
    lag_duration_ = {};
    is_growing_ = false;
  }
  /// These two precede and follow each send call. `queue_size` is a reading that is no sample.
  void prepare_send(std::optional<std::size_t> queue_size = std::nullopt);
  /// Without `has_entered`, the datagrams may have gone elsewhere.
  void handle_send(const SendSize& size, bool has_entered = true);

  /// Returns true if `size` can be sent without a new sample.
  [[nodiscard]] bool has_capacity(const SendSize& size) const;
  /// Like has_capacity, and keeps the other workers from using that space.
  [[nodiscard]] bool reserve_capacity(const SendSize& size);
  /// Ends the reservation, since later samples include its datagrams if they were sent.
  void release_capacity() { backlog_->released_charge += std::exchange(reservation_size_, 0); }
  /// Returns true if no other worker has been sending since reserve_capacity, and no other process
  /// was ever seen to send.
  [[nodiscard]] bool is_sole_sender() const {
    return !has_other_sender_ && backlog_->reserved_charge == sole_reserved_charge_;
  }
  /// Returns true if reserve_capacity cannot keep the socket from overflowing.
  [[nodiscard]] bool may_overflow() const { return !sample_.max_queue_size || has_other_sender_; }
  /// Returns true if the latest sample left under a quarter of the buffer.
  [[nodiscard]] bool is_nearly_full() const {
    return sample_.max_queue_size && sample_.queue_size > *sample_.max_queue_size / 4 * 3;
  }
  /// Returns true if the samples lack the size of the buffer, and suggest that it has no space, or
  /// none once `size` is sent.
  [[nodiscard]] bool may_be_full(const SendSize& size = {}) const;
  /// Returns the age of the oldest unread datagram of any worker, as of the latest sample.
  [[nodiscard]] Duration get_delay() const { return delay_; }
  /// Returns true if, as of the latest sample, the application has stopped reading or is falling
  /// behind. It is allowed at least `min_timeout`.
  [[nodiscard]] bool is_stalled(Duration min_timeout) const;
  /// Returns true if the application keeps reading, and yet has a backlog as old as its timeout.
  [[nodiscard]] bool is_overloaded() const {
    return lag_duration_ >= stall_timeout_ / 2 && delay_ >= stall_timeout_;
  }
  /// Returns true if the latest read left a larger backlog than the previous one.
  [[nodiscard]] bool is_growing() const { return is_growing_; }
  [[nodiscard]] Duration get_stall_timeout() const { return stall_timeout_; }
  /// What was sent before the latest sample has been read once get_read_offset reaches the present
  /// value of get_write_offset.
  [[nodiscard]] std::uint64_t get_write_offset() const { return write_offset_; }
  [[nodiscard]] std::uint64_t get_read_offset() const { return read_offset_; }
  /// Returns a number that grows with each sample and each finished send of any worker.
  [[nodiscard]] std::uint64_t get_backlog_version() const {
    return backlog_->sample_count + backlog_->released_charge;
  }
  [[nodiscard]] const SocketSample& get_sample() const { return sample_; }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }

 private:
  [[nodiscard]] bool has_capacity(const SendSize& size, std::uint64_t reserved_charge) const;
  void detect_other_sender(std::size_t queue_size);
  void discard_sampled_charge();
  [[nodiscard]] bool starts_with_burst() const;
  void update_offsets(const SocketSample& sample);

  SocketSample sample_;
  TimePoint sample_time_;
  /// A lower bound on the memory of the sends that began after the backlog had this many samples.
  std::size_t min_sent_charge_ = 0;
  std::uint64_t backlog_sample_count_ = 0;
  bool has_unsampled_send_ = false;  ///< There was such a send, even if it may have gone elsewhere.
  std::uint64_t own_sample_count_ = 0;  ///< That of the backlog at `sample_`.
  std::size_t peak_size_ = 0;           ///< Of the queue, in any sample.
  bool has_overflowed_ = false;         ///< Since the queue last shrank.
  bool has_other_sender_ = false;
  SendSize sent_;  ///< Since `sample_`.
  std::uint64_t reservation_size_ = 0;
  std::uint64_t sole_reserved_charge_ = 0;
  std::uint64_t next_released_charge_ = 0;  ///< At lock_backlog.
  // The state of `backlog_` at `sample_`.
  std::uint64_t released_charge_ = 0;
  std::uint64_t write_offset_ = 0;
  std::uint64_t read_offset_ = 0;
  Duration delay_{};
  Duration idle_time_{};     ///< For how long a datagram has waited without any read.
  Duration lag_duration_{};  ///< For how long the application has read without catching up.
  bool is_growing_ = false;
  Duration stall_timeout_{};
  std::shared_ptr<ConsumerBacklog> backlog_;
};

}  // namespace mpdgram::daemon
