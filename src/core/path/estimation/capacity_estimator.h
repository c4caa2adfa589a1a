#pragma once

#include "core/path/estimation/dispersion_meter.h"
#include "core/path/estimation/filters.h"
#include "core/path/estimation/sent_packets.h"

namespace mpdgram::estimation {

/// Estimates the rate at which a subflow's slowest link serves its packets, in bytes per second.
///
/// Dispersion alone overestimates a link that releases packets in groups, so every result is
/// bounded by a multiple of the throughput that the subflow has delivered.
class CapacityEstimator {
 public:
  /// Returns true if `packet` queued behind its predecessor.
  bool add_sample(TimePoint now, const SentPacket& packet, PeerTime arrival_time);

  /// Returns the rate to assume for one burst.
  [[nodiscard]] double get_capacity(TimePoint now) const;
  /// Returns the rate to which a source may raise its mean now.
  [[nodiscard]] double get_sustainable_rate(TimePoint now) const;
  [[nodiscard]] double get_throughput(TimePoint now) const { return throughput_.get_rate(now); }
  /// Returns false until some Data packets have arrived.
  [[nodiscard]] bool is_measured() const { return sample_count_ > 5; }
  /// Returns the share of the recent past in which the link served this subflow's packets.
  [[nodiscard]] double get_utilization(TimePoint now) const;
  /// Returns true if recent bursts have shown a link rate above `rate`.
  [[nodiscard]] bool is_link_faster(TimePoint now, double rate) const {
    return dispersion_.is_faster(now, rate);
  }

 private:
  DispersionMeter dispersion_;
  std::uint64_t sample_count_ = 0;
  SentPacket previous_packet_;
  PeerTime previous_arrival_;
  TimePoint meter_time_ = kDistantPast;  ///< The latest arrival, the clock of `recent_throughput_`.
  RateMeter throughput_{500ms};
  RateMeter recent_throughput_{100ms};
};

}  // namespace mpdgram::estimation
