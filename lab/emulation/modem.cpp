#include "lab/emulation/modem.h"

#include <algorithm>

namespace mpdgram::emulation {
namespace {

constexpr Duration kSubframe = std::chrono::milliseconds{1};
/// Far longer than any cycle, so that the phase modulo a cycle is uniform.
constexpr Duration kMaxPhase = std::chrono::days{1};

}  // namespace

Modem::Modem(RandomStream random) : random_(random), phase_(random_.draw_duration(kMaxPhase)) {}

std::optional<TimePoint> Modem::defer_downlink(TimePoint now, const ModemParameters& parameters) {
  if (now < retry_time_) {
    return retry_time_;  // The packet must not overtake those that are already deferred.
  }
  const Duration cycle = parameters.drx_cycle;
  if (cycle == Duration{} || now <= get_activity_time() + parameters.drx_inactivity_timeout ||
      align_to_cycle(now - parameters.drx_on_duration, cycle) <= now) {
    return std::nullopt;
  }
  retry_time_ = std::min(now + kSubframe, align_to_cycle(now, cycle));
  return retry_time_;
}

TimePoint Modem::request_transmission(Direction direction, TimePoint now,
                                      const ModemParameters& parameters) {
  if (parameters.idle_timeout > Duration{} && now > get_activity_time() + parameters.idle_timeout) {
    promotion_end_ = now + parameters.promotion_delay;
  }
  Transmission& latest = latest_[direction];
  TimePoint time = std::max(now, promotion_end_);
  // A packet that finds others in the buffer is covered by their buffer status report.
  if (direction == Direction::up && now > latest.departure_time) {
    const bool needs_request = now > latest.departure_time + parameters.grant_timeout;
    time = align_to_cycle(time + (needs_request ? parameters.grant_request_delay : Duration{}),
                          parameters.grant_interval);
  }
  latest.ready_time = std::max(latest.ready_time, time);
  return latest.ready_time;
}

TimePoint Modem::complete_transmission(Direction direction, TimePoint time,
                                       const ModemParameters& parameters) {
  Transmission& latest = latest_[direction];
  latest.departure_time = time;
  // The packets of one subframe share a transport block, and so its retransmissions.
  if (parameters.harq_ratio > 0 && time > latest.subframe_end) {
    latest.subframe_end = align_to_cycle(time, kSubframe);
    for (int count = 0;
         count < kMaxHarqRetransmissions && random_.draw_bernoulli(parameters.harq_ratio);
         ++count) {
      time += parameters.harq_delay;
    }
  }
  latest.decode_time = std::max(latest.decode_time, time);
  return latest.decode_time;
}

TimePoint Modem::get_activity_time() const {
  return std::max({latest_.up.departure_time, latest_.down.departure_time, promotion_end_});
}

TimePoint Modem::align_to_cycle(TimePoint time, Duration cycle) const {
  if (cycle == Duration{}) {
    return time;
  }
  return time + ((cycle - ((time.time_since_epoch() + phase_) % cycle)) % cycle);
}

}  // namespace mpdgram::emulation
