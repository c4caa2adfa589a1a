#include "core/path/estimation/capacity_estimator.h"

namespace mpdgram::estimation {
namespace {

/// A bound is a rate that needs no proof plus a multiple of the delivered throughput. For bursts,
/// it allows the largest message on an idle path; for a source, growth without a long queue.
constexpr double kUnprovenBurstRate = 24e6 / 8;
constexpr double kBurstThroughputFactor = 4;
constexpr double kUnprovenSourceRate = 1e6 / 8;
constexpr double kSourceThroughputFactor = 1.4;

double bound_rate(double time_per_byte, double max_rate) {
  return 1 / std::max(time_per_byte, 1 / max_rate);
}

}  // namespace

bool CapacityEstimator::add_sample(TimePoint now, const SentPacket& packet, PeerTime arrival_time) {
  if (!packet.is_data()) {
    return false;
  }
  const Duration send_spacing = packet.send_time - previous_packet_.send_time;
  const bool has_queued = previous_packet_.is_data() &&
                          packet.number == previous_packet_.number + 1 &&
                          dispersion_.add_pair(packet.send_time, send_spacing,
                                               arrival_time - previous_arrival_, packet.size);
  ++sample_count_;
  previous_packet_ = packet;
  previous_arrival_ = arrival_time;
  meter_time_ = std::max(meter_time_, to_local_time(arrival_time, Duration::zero()));
  throughput_.add_amount(now, packet.size);
  recent_throughput_.add_amount(meter_time_, packet.size);
  return has_queued;
}

double CapacityEstimator::get_capacity(TimePoint now) const {
  return bound_rate(dispersion_.get_time_per_byte(now),
                    kUnprovenBurstRate + kBurstThroughputFactor * get_throughput(now));
}

double CapacityEstimator::get_sustainable_rate(TimePoint now) const {
  return bound_rate(dispersion_.get_mean_time_per_byte(now),
                    kUnprovenSourceRate + kSourceThroughputFactor * get_throughput(now));
}

double CapacityEstimator::get_utilization(TimePoint now) const {
  return recent_throughput_.get_rate(meter_time_) * dispersion_.get_time_per_byte(now);
}

}  // namespace mpdgram::estimation
