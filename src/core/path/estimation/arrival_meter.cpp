#include "core/path/estimation/arrival_meter.h"

#include <utility>

namespace mpdgram::estimation {
namespace {

/// The deadlines of the waiting datagrams end a longer wait anyway.
constexpr Duration kMaxReorderTolerance = kDefaultLifetime;

}  // namespace

[[gnu::flatten]] std::optional<Duration> ArrivalMeter::handle_arrival(const Arrival& arrival) {
  const Duration delay = arrival.get_delay();
  if (has_arrivals() && arrival.number < latest_.number) {
    raise_reorder_tolerance(arrival.time, (delay - latest_.get_delay()) * 5 / 4);
    return std::nullopt;
  }
  const Arrival previous = std::exchange(latest_, arrival);
  unsampled_bytes_ += arrival.size;
  base_delay_.add_sample(arrival.time, delay);
  if (arrival.size > 0 &&
      link_.add_sample(
          {.time = arrival.time,
           .send_spacing = arrival.send_time - previous.send_time,
           .arrival_spacing = arrival.time - previous.time,
           .size = static_cast<double>(arrival.size),
           .is_consecutive = previous.size > 0 && arrival.number == previous.number + 1,
           .queue_delay = delay - base_delay_.get_value(),
           .jitter = delay_.get_deviation()}) &&
      previous.size > 0) {
    return std::nullopt;  // The queue that one burst builds by itself is no property of the path.
  }
  delay_.add_sample(delay);
  Duration busy_time = arrival.size > 0 ? link_.get_link_time() : 0s;
  if (const std::size_t bytes = std::exchange(unsampled_bytes_, 0); bytes != arrival.size) {
    busy_time = scale_duration(1s, static_cast<double>(bytes) / link_.get_rate(arrival.time));
  }
  queue_signature_.add_sample(arrival.time, delay - base_delay_.get_value(), busy_time);
  settled_delay_.add_sample(arrival.time, delay);
  return delay - settled_delay_.get_value();
}

void ArrivalMeter::raise_reorder_tolerance(TimePoint now, Duration tolerance) {
  reorder_tolerance_ = std::clamp(tolerance, get_reorder_tolerance(now), kMaxReorderTolerance);
  reorder_time_ = now;
}

}  // namespace mpdgram::estimation
