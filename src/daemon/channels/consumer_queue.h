#pragma once

#include "base/ring_queue.h"
#include "daemon/channels/socket_inspector.h"
#include "mpdgram/clock.h"

namespace mpdgram::daemon {

/// The datagrams of one send call.
struct SendSize {
  std::size_t datagram_count = 0;
  std::size_t byte_count = 0;
};

/// Infers from samples of an application's socket how much more it can take, and how long its
/// oldest datagram has been waiting. Other processes may send to the same socket.
class ConsumerQueue {
 public:
  ConsumerQueue(TimePoint now, const SocketSample& sample) : sample_(sample) {
    handle_sample(now, sample);
  }

  void handle_sample(TimePoint now, const SocketSample& sample);
  void handle_send(const SendSize& size);

  /// Returns true if `size` can be sent without a new sample.
  [[nodiscard]] bool has_capacity(const SendSize& size) const;
  /// Returns the age of the oldest unread datagram from handle_send, as of the latest sample.
  [[nodiscard]] Duration get_delay() const {
    return backlog_.empty() ? Duration::zero() : sample_time_ - backlog_.front().time;
  }
  [[nodiscard]] const SocketSample& get_sample() const { return sample_; }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }

 private:
  /// What was queued at `time` has been read once `read_size_` reaches `end`.
  struct Backlog {
    TimePoint time;
    std::uint64_t end = 0;
  };

  SocketSample sample_;
  TimePoint sample_time_;
  std::size_t min_sent_charge_ = 0;  ///< A lower bound on the memory that `sent_` took.
  SendSize sent_;                    ///< Since `sample_`.
  std::uint64_t read_size_ = 0;  ///< A lower bound on the memory that the application has freed.
  RingQueue<Backlog> backlog_;
};

}  // namespace mpdgram::daemon
