#pragma once

#include <vector>

#include "base/duration_math.h"
#include "base/ring_queue.h"
#include "mpdgram/address.h"
#include "mpdgram/datagram.h"

namespace mpdgram::daemon {

/// The most datagrams that are offered together: a keyframe of 150 kB.
inline constexpr std::size_t kIngressBatchSize = 128;

/// Recovers the frames of a UDP application from the times at which it wrote its datagrams.
///
/// The daemon wakes at a frame's first datagram, while the application is still writing. So once
/// an application has written a burst, its datagrams wait until none has followed for kMaxGap.
/// An application that writes single datagrams is never delayed.
class BurstAssembler {
 public:
  /// A sender's consecutive system calls are closer than this.
  static constexpr Duration kMaxGap = 500us;
  /// Bounds the delay of a continuous stream, and the lifetime that its datagrams lose by sharing
  /// the capture time of the first.
  static constexpr Duration kMaxDuration = 4ms;

  struct Burst {
    Batch batch;
    TimePoint capture_time;
    /// The burst is the rest of a frame whose start was refused.
    bool follows_refusal = false;
  };

  /// Without `is_enabled`, each datagram is a burst.
  explicit BurstAssembler(bool is_enabled) : is_enabled_(is_enabled) {}

  /// Copies `payload`.
  void append_datagram(TimePoint arrival_time, const SocketAddress& source, Payload payload);

  /// Keeps the last burst open for kMaxGap, because the socket may have the rest of it.
  void hold_last_burst(TimePoint now) { hold_time_ = now + kMaxGap; }

  [[nodiscard]] bool is_empty() const { return bursts_.empty(); }
  /// Return the times of the first burst, which must exist.
  [[nodiscard]] TimePoint get_capture_time() const { return bursts_.front().capture_time; }
  [[nodiscard]] TimePoint get_completion_time() const;
  /// Removes the first burst. Its batch is valid until the next call of a non-const function.
  [[nodiscard]] Burst pop_burst();
  /// Notes that the congestion windows had no capacity for the burst from pop_burst.
  void handle_refusal();

 private:
  struct Entry {
    TimePoint capture_time = kDistantPast;
    TimePoint last_arrival_time = kDistantPast;
    SocketAddress source;
    std::size_t datagram_count = 0;
  };

  [[nodiscard]] bool is_framed(TimePoint time) const;

  bool is_enabled_;
  RingQueue<Entry> bursts_;
  RingQueue<std::size_t> datagram_sizes_;
  std::vector<std::byte> bytes_;
  std::size_t popped_size_ = 0;
  std::vector<Payload> batch_;
  Entry popped_;
  TimePoint hold_time_ = kDistantPast;  ///< Until the next append_datagram.
  /// When two datagrams last arrived within kMaxGap.
  TimePoint frame_time_ = kDistantPast;
  /// The capture time of the refused frame to which `popped_` belongs.
  TimePoint refused_frame_time_ = kDistantPast;
};

}  // namespace mpdgram::daemon
