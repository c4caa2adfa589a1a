#include "core/path/estimation/delay_predictor.h"

namespace mpdgram::estimation {
namespace {

constexpr Duration kExcessMemory = 4s;

PeerTime extend_chain(PeerTime end, TimePoint send_time, Duration delay, double seconds_on_link) {
  return std::max(to_peer_time(send_time, delay), end + scale_duration(1s, seconds_on_link));
}

}  // namespace

void DelayPredictor::add_sample(const SentPacket& packet, PeerTime arrival_time, bool has_queued) {
  if (packet.expected_arrival != kDistantPeerPast && !has_queued) {
    // The chain itself follows a delay step, so the error statistics must not follow it as well.
    error_.add_sample(std::clamp(arrival_time - packet.expected_arrival,
                                 -DelayStatistics::kMaxError, DelayStatistics::kMaxError));
  }
  latest_arrival_ = std::max(latest_arrival_, arrival_time);
  const Duration delay = subtract_clocks(arrival_time, packet.send_time);
  current_delay_.add_sample(packet.send_time, delay);
  settled_delay_.add_sample(packet.send_time, delay);
  base_delay_.add_sample(packet.send_time, delay);
  const Duration interval =
      std::min<Duration>(packet.send_time - std::exchange(sample_time_, packet.send_time), 1s);
  mean_excess_delay_ +=
      scale_duration(std::min(get_queue_delay(), kDefaultLifetime) - mean_excess_delay_,
                     divide_durations(interval, kExcessMemory));
}

void DelayPredictor::predict_outstanding(SentPackets& packets, PeerTime report_time,
                                         double capacity) {
  likely_end_ = earliest_end_ = latest_arrival_;
  for (std::size_t index = 0; index < packets.get_outstanding_count(); ++index) {
    predict_next(packets.get_outstanding(index), capacity);
    earliest_end_ = std::max(earliest_end_, report_time);
  }
}

void DelayPredictor::predict_next(SentPacket& packet, double capacity) {
  if (has_sample()) {
    likely_end_ =
        extend_chain(likely_end_, packet.send_time, get_current_delay(), packet.size / capacity);
  }
  earliest_end_ = predict_earliest_arrival(packet.send_time, packet.size, capacity);
  packet.expected_arrival = likely_end_;
}

PeerTime DelayPredictor::predict_arrival(TimePoint now, double size, double capacity) const {
  return extend_chain(std::max(likely_end_, earliest_end_), now, get_current_delay(),
                      size / capacity);
}

PeerTime DelayPredictor::predict_earliest_arrival(TimePoint now, double size,
                                                  double capacity) const {
  return extend_chain(earliest_end_, now, get_settled_delay(), size / capacity);
}

}  // namespace mpdgram::estimation
