#pragma once

#include "core/path/estimation/filters.h"
#include "core/path/estimation/sent_packets.h"

namespace mpdgram::estimation {

/// Predicts when the packets sent on one subflow arrive, on the peer's clock.
///
/// The model is a delay, which includes other senders' queueing, in series with a first-in
/// first-out link. A packet arrives one delay after it was sent, or one transmission time after its
/// predecessor, whichever is later. Each report restarts that chain at a measured arrival.
class DelayPredictor {
 public:
  /// `has_queued` tells whether `packet` waited behind its predecessor.
  void add_sample(const SentPacket& packet, PeerTime arrival_time, bool has_queued);
  /// Predicts the outstanding `packets` again. None had arrived at `report_time`.
  void predict_outstanding(SentPackets& packets, PeerTime report_time, double capacity);
  /// Sets the expected arrival of `packet`, which follows all packets predicted so far.
  void predict_next(SentPacket& packet, double capacity);

  /// Returns the likely arrival of `size` bytes that are sent at `now`.
  [[nodiscard]] PeerTime predict_arrival(TimePoint now, double size, double capacity) const;
  /// The same if only the subflow's own packets delay them beyond the settled delay. Refusals rest
  /// on this, because withholding a packet relieves no other kind of delay.
  [[nodiscard]] PeerTime predict_earliest_arrival(TimePoint now, double size,
                                                  double capacity) const;

  [[nodiscard]] bool has_sample() const { return latest_arrival_ != kDistantPeerPast; }
  /// The least relative delay of the latest packets, of the last second, and of the last 12 s.
  [[nodiscard]] Duration get_current_delay() const { return current_delay_.get_value(); }
  [[nodiscard]] Duration get_settled_delay() const { return settled_delay_.get_value(); }
  [[nodiscard]] Duration get_base_delay() const { return base_delay_.get_value(); }
  [[nodiscard]] Duration get_queue_delay() const { return get_current_delay() - get_base_delay(); }
  [[nodiscard]] Duration get_mean_excess_delay() const { return mean_excess_delay_; }
  /// Returns the statistics of actual less predicted arrival times.
  [[nodiscard]] const DelayStatistics& get_error() const { return error_; }

 private:
  PeerTime latest_arrival_ = kDistantPeerPast;
  /// The ends of the two chains: the likely and the earliest arrival of the latest packet.
  PeerTime likely_end_ = kDistantPeerPast;
  PeerTime earliest_end_ = kDistantPeerPast;
  WindowedMinimum<Duration, 2> current_delay_{15ms};
  WindowedMinimum<Duration, 2> settled_delay_{500ms};
  BaseDelayFilter base_delay_;
  Duration mean_excess_delay_{};
  TimePoint sample_time_ = kDistantPast;
  DelayStatistics error_;
};

}  // namespace mpdgram::estimation
