#include "core/path/congestion/pacer.h"

#include <algorithm>

namespace mpdgram::congestion {
namespace {

/// The longest that an admitted batch waits for the pacer.
constexpr Duration kMaxPacingDelay = 10ms;
/// How much unused time `low` saves up: about a frame interval. Each higher priority saves more.
constexpr Duration kPacingCredit = 30ms;

TimePoint get_earliest_time(TimePoint now, std::size_t level) {
  return now - static_cast<int>(kPriorityCount - level) * kPacingCredit;
}

void add_cost(std::array<TimePoint, kPriorityCount>& times, TimePoint now, Duration cost,
              Priority priority) {
  for (auto level = static_cast<std::size_t>(priority); level < kPriorityCount; ++level) {
    times[level] = std::max(times[level], get_earliest_time(now, level)) + cost;
  }
}

}  // namespace

void Pacer::handle_packet_sent(TimePoint now, Duration cost, Priority priority) {
  add_cost(transmit_times_, now, cost, priority);
  add_cost(undeferred_times_, now, cost, priority);
}

void Pacer::defer_traffic(TimePoint now, Duration duration) {
  transmit_times_.back() = std::max(transmit_times_.back(), now);
  add_cost(transmit_times_, now, duration, Priority::normal);
}

void Pacer::scale_waits(TimePoint now, double factor) {
  for (auto* const times : {&transmit_times_, &undeferred_times_}) {
    for (TimePoint& time : *times) {
      time = time > now ? now + scale_duration(time - now, factor) : time;
    }
  }
}

Duration Pacer::get_admissible_cost(TimePoint now, Priority priority) const {
  const auto level = static_cast<std::size_t>(priority);
  return now + kMaxPacingDelay - std::max(transmit_times_[level], get_earliest_time(now, level));
}

}  // namespace mpdgram::congestion
