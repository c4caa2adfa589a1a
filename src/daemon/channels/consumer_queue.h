#pragma once

#include "base/duration_math.h"
#include "base/ring_queue.h"
#include "daemon/channels/socket_inspector.h"
#include "daemon/channels/stall_timeout.h"

namespace mpdgram::daemon {

/// The datagrams of one send call.
struct SendSize {
  std::size_t datagram_count = 0;
  std::size_t byte_count = 0;
};

/// Estimates from samples of an application's socket how much more it can take, what the
/// application has read, and whether it is stalled. Offsets count the bytes of kernel memory that
/// have passed through the socket's queue. Other processes may send to the same socket.
class ConsumerQueue {
 public:
  void handle_sample(TimePoint now, const SocketSample& sample);
  /// Reserves space for a send call. Other sends and samples may precede its end_send, which takes
  /// the result as `ticket`.
  [[nodiscard]] std::uint64_t begin_send(const SendSize& size);
  /// `has_datagrams` is false for a notice, which may stay unread, and after a failure.
  void end_send(TimePoint now, const SendSize& size, std::uint64_t ticket, bool has_datagrams);

  /// Returns true if `size` can be sent without a new sample.
  [[nodiscard]] bool has_capacity(const SendSize& size) const;
  /// Returns true if the latest sample left under a quarter of the buffer.
  [[nodiscard]] bool is_nearly_full() const {
    return sample_.max_queue_size && sample_.queue_size > *sample_.max_queue_size / 4 * 3;
  }
  /// Returns an upper bound on the memory in the queue.
  [[nodiscard]] std::size_t get_max_size() const {
    return sample_.queue_size + reserved_charge_ + max_sent_charge_;
  }
  /// Returns true if the samples lack the size of the buffer, and a default one would be full.
  [[nodiscard]] bool may_be_full() const;
  /// Returns the age of the oldest unread datagram, as of the latest sample.
  [[nodiscard]] Duration get_delay() const { return delay_; }
  /// Returns the earliest end of a send whose datagrams may be unread, or kNever.
  [[nodiscard]] TimePoint get_unread_time() const {
    return entries_.empty() ? unsampled_time_ : entries_.front().time;
  }
  /// Returns true if, as of the latest sample, the application has stopped reading or is falling
  /// behind. It is allowed at least `min_timeout`.
  [[nodiscard]] bool is_stalled(Duration min_timeout) const;
  /// Returns true if the application keeps reading, and yet has a backlog as old as its timeout.
  [[nodiscard]] bool is_overloaded() const {
    return !has_caught_up_ && read_time_ - lag_start_time_ >= get_stall_timeout() / 2 &&
           delay_ >= get_stall_timeout();
  }
  /// Returns true if the latest read left a larger backlog than the previous one.
  [[nodiscard]] bool is_growing() const { return is_growing_; }
  /// Returns when the application last read, if that left no backlog.
  [[nodiscard]] TimePoint get_catch_up_time() const {
    return has_caught_up_ ? read_time_ : kDistantPast;
  }
  [[nodiscard]] Duration get_stall_timeout() const { return stall_timeout_.get_timeout(); }
  [[nodiscard]] const SocketSample& get_sample() const { return sample_; }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }

 private:
  /// What was sent from `time` until the next sample is read once `read_offset_` is `end_offset`.
  struct Entry {
    TimePoint time;
    std::uint64_t end_offset = 0;
  };

  [[nodiscard]] Duration measure_wait(TimePoint end_time, TimePoint min_start_time) const;
  [[nodiscard]] bool starts_with_burst() const;
  void handle_read(TimePoint now, std::size_t queue_size);

  SocketSample sample_;
  TimePoint sample_time_ = kDistantPast;
  std::uint64_t sample_count_ = 0;
  std::size_t peak_size_ = 0;    ///< Of the queue, in any sample.
  bool has_overflowed_ = false;  ///< Since the queue last shrank.

  std::size_t reserved_charge_ = 0;  ///< An upper bound on the memory of the sends in progress.
  // Bounds on the memory of the sends since `sample_`, and the end of the first with datagrams.
  std::size_t min_sent_charge_ = 0;
  std::size_t max_sent_charge_ = 0;
  TimePoint unsampled_time_ = kNever;

  std::uint64_t read_offset_ = 0;
  RingQueue<Entry> entries_;
  Duration delay_{};
  Duration idle_time_{};                ///< For how long a datagram has waited without any read.
  TimePoint read_time_ = kDistantPast;  ///< When `read_offset_` last grew.
  bool has_caught_up_ = true;           ///< Whether that read left only fresh datagrams.
  TimePoint lag_start_time_;        ///< The first of the consecutive reads that did not catch up.
  std::size_t remaining_size_ = 0;  ///< Of the queue after the latest read.
  bool is_growing_ = false;
  StallTimeoutEstimator stall_timeout_;
};

}  // namespace mpdgram::daemon
