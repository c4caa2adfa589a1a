#include "lab/application/offer_schedule.h"

#include <algorithm>
#include <functional>

#include "base/duration_math.h"
#include "lab/application/keyed_draw.h"

namespace mpdgram::application {
namespace {

Duration get_burst_period(const scenario::Traffic& traffic) {
  constexpr double kMinSeconds = 1e-9;
  constexpr double kMaxSeconds = 1e9;
  const double mean_burst = (traffic.burst.min + traffic.burst.max) / 2.0;
  return from_seconds(std::clamp(mean_burst / traffic.rate_pps, kMinSeconds, kMaxSeconds));
}

/// Returns the role at the end of `flow` to which an uplink or a downlink leads.
history::ProcessRole get_destination(const scenario::Traffic& flow, bool is_uplink) {
  if (!is_uplink) {
    return history::ProcessRole::robot;
  }
  return flow.peer == scenario::TrafficPeer::gateway ? history::ProcessRole::gateway
                                                     : history::ProcessRole::operator_station;
}

}  // namespace

bool is_sender(history::ProcessRole role, const scenario::Traffic& flow) {
  return role == get_destination(flow, flow.direction != scenario::Direction::up);
}

bool is_receiver(history::ProcessRole role, const scenario::Traffic& flow) {
  return role == get_destination(flow, flow.direction == scenario::Direction::up);
}

void OfferSchedule::add_robot(std::uint32_t robot, Duration first_time) {
  for (std::size_t index = 0; index < scenario_.traffic.size(); ++index) {
    const scenario::Traffic& traffic = scenario_.traffic[index];
    const auto flow = static_cast<std::uint16_t>(index);
    if (!is_sender(role_, traffic) || !traffic.robots.contains(robot)) {
      continue;
    }
    if (traffic.rate_pps > 0) {
      add_source({{}, robot, flow, false, get_burst_period(traffic)}, first_time);
    }
    if (traffic.keyframe_interval > Duration{} && traffic.keyframe_burst > 0) {
      add_source({{}, robot, flow, true, traffic.keyframe_interval}, first_time);
    }
  }
}

void OfferSchedule::remove_robot(std::uint32_t robot) {
  if (std::erase_if(sources_, [&](const Source& source) { return source.robot == robot; }) > 0) {
    std::ranges::make_heap(sources_, std::greater{});
  }
}

ScheduledOffer OfferSchedule::pop_offer() {
  std::ranges::pop_heap(sources_, std::greater{});
  Source source = sources_.back();
  sources_.pop_back();

  const scenario::Traffic& traffic = scenario_.traffic[source.flow];
  auto stream =
      make_stream(DrawPurpose::burst_size, scenario_.seed, source.robot, source.next_time.count());
  const ScheduledOffer offer{
      source.next_time, source.robot, source.flow,
      source.is_keyframe ? traffic.keyframe_burst : draw_value(stream, traffic.burst)};
  source.next_time += source.period;
  push_source(source);
  return offer;
}

void OfferSchedule::add_source(Source source, Duration first_time) {
  auto stream = make_stream(DrawPurpose::traffic_phase, scenario_.seed, source.robot, source.flow,
                            source.is_keyframe);
  const scenario::Traffic& traffic = scenario_.traffic[source.flow];
  source.next_time = traffic.start + traffic.phase.value_or(stream.draw_duration(source.period));
  if (source.next_time < first_time) {
    const auto period_count = ((first_time - source.next_time - Duration{1}) / source.period) + 1;
    source.next_time += source.period * period_count;
  }
  push_source(source);
}

void OfferSchedule::push_source(const Source& source) {
  if (source.next_time < scenario_.traffic[source.flow].stop) {
    sources_.push_back(source);
    std::ranges::push_heap(sources_, std::greater{});
  }
}

}  // namespace mpdgram::application
