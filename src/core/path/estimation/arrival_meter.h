#pragma once

#include "core/path/estimation/filters.h"
#include "core/path/estimation/peer_time.h"
#include "core/path/estimation/queue_correlator.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::estimation {

struct Arrival {
  TimePoint time;
  PeerTime send_time;
  PacketNumber number = 0;
  std::size_t size = 0;  ///< The IP packet size of a Data packet, and 0 for other packets.
  bool is_ack_eliciting = false;
  Duration heartbeat_interval{};
};

/// Measures the packets that arrive on one subflow.
class ArrivalMeter {
 public:
  /// Returns the rise of `arrival`, unless it may have queued behind this subflow's own packets.
  std::optional<Duration> handle_arrival(const Arrival& arrival);

  [[nodiscard]] wire::ArrivalReport make_report(TimePoint now) const;
  [[nodiscard]] TimePoint get_latest_ack_eliciting_time() const { return ack_eliciting_time_; }
  [[nodiscard]] bool has_arrivals() const { return latest_.time != kDistantPast; }
  /// Returns the statistics of the relative delay, which includes the lateness of the peer's
  /// timers.
  [[nodiscard]] const DelayStatistics& get_delay() const { return delay_; }
  /// Returns when the packet that the peer has promised becomes overdue, or kNever.
  [[nodiscard]] TimePoint get_heartbeat_deadline() const;
  /// Returns how long after a later packet an overtaken one may still arrive.
  [[nodiscard]] Duration get_reorder_tolerance(TimePoint now) const;
  /// Returns the latest packet's delay above the minimum of the last few hundred milliseconds.
  [[nodiscard]] Duration get_rise() const {
    return latest_.time - latest_.send_time - settled_delay_.get_value();
  }
  [[nodiscard]] QueueSignature& get_queue_signature() { return queue_signature_; }

 private:
  void measure_reordering(const Arrival& arrival);
  void measure_dispersion(const Arrival& arrival);

  Arrival latest_{.time = kDistantPast};  ///< The packet with the greatest number.
  DelayStatistics delay_;
  WindowedMinimum<Duration, 2> recent_min_delay_{15ms};
  WindowedMinimum<Duration, 2> settled_delay_{200ms};
  BaseDelayFilter base_delay_;
  PacketNumber ack_eliciting_number_ = 0;
  TimePoint ack_eliciting_time_ = kDistantPast;
  Duration excess_delay_{};
  WindowedMinimum<Duration, 2> min_spacing_per_byte_{1s};
  TimePoint burst_time_ = kDistantPast;
  int burst_position_ = 0;
  double burst_nanoseconds_ = 0;
  double burst_bytes_ = 200;  ///< Not 0, so that the jitter of the first pairs has little weight.
  Duration reorder_tolerance_{};
  TimePoint reorder_time_ = kDistantPast;
  QueueSignature queue_signature_;
};

}  // namespace mpdgram::estimation
