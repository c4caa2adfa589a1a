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
  [[nodiscard]] std::unique_lock<std::mutex> lock_backlog() const {
    return std::unique_lock{backlog_->mutex};
  }
  void handle_sample(TimePoint now, const SocketSample& sample);
  /// These two precede and follow each send call.
  void prepare_send() { discard_sampled_charge(); }
  void handle_send(const SendSize& size);

  /// Returns true if `size` can be sent without a new sample.
  [[nodiscard]] bool has_capacity(const SendSize& size) const;
  /// Returns the age of the oldest unread datagram of any worker, as of the latest sample.
  [[nodiscard]] Duration get_delay() const { return delay_; }
  /// Returns true if, as of the latest sample, the application has stopped reading or is falling
  /// behind. It is allowed at least `min_timeout`.
  [[nodiscard]] bool is_stalled(Duration min_timeout) const;
  /// What was sent before the latest sample has been read once get_read_offset reaches the present
  /// value of get_write_offset.
  [[nodiscard]] std::uint64_t get_write_offset() const { return write_offset_; }
  [[nodiscard]] std::uint64_t get_read_offset() const { return read_offset_; }
  [[nodiscard]] const SocketSample& get_sample() const { return sample_; }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }

 private:
  void discard_sampled_charge();
  void update_offsets(const SocketSample& sample);

  SocketSample sample_;
  TimePoint sample_time_;
  /// A lower bound on the memory of the sends that began after the backlog had this many samples.
  std::size_t min_sent_charge_ = 0;
  std::uint64_t backlog_sample_count_ = 0;
  SendSize sent_;  ///< Since `sample_`.
  // The state of `backlog_` at `sample_`.
  std::uint64_t write_offset_ = 0;
  std::uint64_t read_offset_ = 0;
  Duration delay_{};
  Duration idle_time_{};  ///< For how long a datagram has waited without any read.
  Duration stall_timeout_{};
  std::shared_ptr<ConsumerBacklog> backlog_;
};

}  // namespace mpdgram::daemon
