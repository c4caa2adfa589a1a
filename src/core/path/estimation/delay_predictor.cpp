#include "core/path/estimation/delay_predictor.h"

namespace mpdgram::estimation {
namespace {

/// The chain itself follows a delay step, so the error statistics must not follow it as well.
constexpr Duration kMaxErrorSample = 30ms;

}  // namespace

void DelayPredictor::handle_arrival(const SentPacket& packet, PeerTime report_time,
                                    const wire::ArrivalReport& report, Flight& flight) {
  if (report.elapsed_time >= wire::kMaxElapsedTime) {
    return;
  }
  const PeerTime arrival = report_time - report.elapsed_time;
  if (has_sample()) {
    error_.add_sample(
        std::clamp(arrival - packet.expected_arrival, -kMaxErrorSample, kMaxErrorSample));
  }
  latest_arrival_ = arrival;
  current_delay_ = arrival - packet.send_time - report.excess_delay;
  base_delay_.add_sample(packet.send_time, current_delay_);
  time_per_byte_ = report.time_per_byte;

  PeerTime previous_arrival = arrival;
  for (std::size_t index = 0; index < flight.get_outstanding_count(); ++index) {
    SentPacket& next = flight.get_outstanding(index);
    next.expected_arrival = extend_chain(previous_arrival, next.send_time, next.size);
    previous_arrival = next.expected_arrival;
  }
}

PeerTime DelayPredictor::predict_arrival(TimePoint now, std::size_t size,
                                         const Flight& flight) const {
  const std::size_t count = flight.get_outstanding_count();
  return extend_chain(
      count > 0 ? flight.get_outstanding(count - 1).expected_arrival : latest_arrival_, now, size);
}

PeerTime DelayPredictor::extend_chain(PeerTime previous_arrival, TimePoint send_time,
                                      std::size_t size) const {
  return std::max(send_time + current_delay_,
                  previous_arrival + time_per_byte_ * static_cast<Duration::rep>(size));
}

}  // namespace mpdgram::estimation
