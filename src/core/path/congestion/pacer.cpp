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

}  // namespace

void Pacer::handle_packet_sent(TimePoint now, Duration cost, Priority priority) {
  for (auto level = static_cast<std::size_t>(priority); level < kPriorityCount; ++level) {
    transmit_times_[level] = std::max(transmit_times_[level], get_earliest_time(now, level)) + cost;
  }
}

void Pacer::defer_traffic(TimePoint now, Duration duration) {
  transmit_times_.back() = std::max(transmit_times_.back(), now);
  handle_packet_sent(now, duration, Priority::normal);
}

void Pacer::scale_waits(TimePoint now, double factor) {
  for (TimePoint& time : transmit_times_) {
    time = time > now ? now + scale_duration(time - now, factor) : time;
  }
}

Duration Pacer::get_admissible_cost(TimePoint now, Priority priority) const {
  const auto level = static_cast<std::size_t>(priority);
  return now + kMaxPacingDelay - std::max(transmit_times_[level], get_earliest_time(now, level));
}

}  // namespace mpdgram::congestion
