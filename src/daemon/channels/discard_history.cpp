#include "daemon/channels/discard_history.h"

#include <algorithm>

namespace mpdgram::daemon {
namespace {

/// An interval is kept for this long after the next one began. No datagram waits longer.
constexpr Duration kIntervalRetention = std::chrono::seconds{2};

}  // namespace

/// Returns true if `counters`, whose count an earlier reading has too, include no packet in flight.
bool DiscardHistory::is_exact(const InputCounters& counters) const {
  const auto is_lower = [&](const Reading& reading) {
    return reading.counters.discarded_count < counters.discarded_count;
  };
  const InputCounters& previous = readings_.back().counters;
  const bool is_idle = previous.delivered_count == counters.delivered_count &&
                       previous.discarded_count == counters.discarded_count &&
                       previous.udp_error_count == counters.udp_error_count;
  return (!intervals_.empty() && counters.discarded_count <= intervals_.back().discarded_count) ||
         is_idle || (readings_.size() == kWindowSize && std::ranges::none_of(readings_, is_lower));
}

void DiscardHistory::add_reading(TimePoint time, const InputCounters& counters) {
  const std::int64_t count = counters.discarded_count;
  const auto earlier = std::find_if(readings_.rbegin(), readings_.rend(), [&](const auto& reading) {
    return reading.counters.discarded_count == count;
  });
  if (earlier != readings_.rend() && is_exact(counters)) {
    // The true count never decreases, so these included packets in flight.
    while (!intervals_.empty() && intervals_.back().discarded_count > count) {
      intervals_.pop_back();
    }
    if (intervals_.empty() || intervals_.back().discarded_count < count) {
      intervals_.push_back({count, time});
    }
    intervals_.back().end_time = earlier->time;
  }
  readings_.push_back({time, counters});
  if (readings_.size() > kWindowSize) {
    readings_.pop_front();
  }
  while (intervals_.size() > 1 && time > intervals_[1].start_time + kIntervalRetention) {
    intervals_.pop_front();
  }
}

bool DiscardHistory::excludes_discards(TimePoint start_time, TimePoint end_time) const {
  const auto successor =
      std::ranges::lower_bound(intervals_, start_time, {}, &Interval::start_time);
  return successor != intervals_.begin() && std::prev(successor)->end_time > end_time;
}

}  // namespace mpdgram::daemon
