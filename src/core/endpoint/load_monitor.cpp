#include "core/endpoint/load_monitor.h"

#include <algorithm>

#include "base/duration_math.h"

namespace mpdgram::endpoint {
namespace {

constexpr Duration kQueueCheckInterval = std::chrono::milliseconds{100};
/// The queue in a surge. It leaves control traffic on a slow path enough of its lifetime.
constexpr Duration kMaxSurgeDelay = LoadMonitor::kMaxQueueDelay / 2;
constexpr int kMaxQueueGrowthRatio = 100;
/// Fewer packets in an interval are not worth the system calls for HostCounters.
constexpr std::size_t kMinBusyPacketCount = 16;

constexpr Duration get_max_delay(Importance importance) {
  return LoadMonitor::kMaxQueueDelay * (2 + static_cast<int>(importance)) / 2;
}

}  // namespace

bool LoadMonitor::admit_packet(TimePoint now, TimePoint arrival_time,
                               absl::FunctionRef<Importance()> get_importance) {
  const Duration previous_delay = std::exchange(queue_delay_, now - arrival_time);
  if (queue_delay_ > kMaxSurgeDelay && queue_delay_ - previous_delay > kMaxSurgeDelay) {
    has_stalled_ = true;
  }
  if (queue_delay_ < kMaxQueueDelay / 2) {
    check_time_ = kNever;
    is_discarding_ = false;
    has_stalled_ = false;
  } else if (queue_delay_ > kMaxQueueDelay && (check_time_ == kNever || now >= check_time_)) {
    // After a stall the queue shrinks by itself, and its datagrams may still be on time. But the
    // peers' retries can keep it long for seconds, so it must be short by the next check.
    const Duration next_delay = 2 * queue_delay_ - checked_delay_;
    is_discarding_ |= check_time_ != kNever &&
                      next_delay >= std::min(queue_delay_, get_max_delay(Importance::driven));
    check_time_ = now + kQueueCheckInterval;
    checked_delay_ = queue_delay_;
  }
  const bool is_admitted = !should_discard(now, get_importance);
  ++read_packet_count_;
  interval_.total_queue_delay += queue_delay_;
  interval_.admitted_count += is_admitted ? 1 : 0;
  return is_admitted;
}

bool LoadMonitor::should_discard(TimePoint now,
                                 absl::FunctionRef<Importance()> get_importance) const {
  if (queue_delay_ <= kMaxSurgeDelay) {
    return false;
  }
  if (is_discarding_ && queue_delay_ > kMaxQueueDelay) {
    return queue_delay_ > get_max_delay(Importance::driven) ||
           queue_delay_ > get_max_delay(get_importance());
  }
  const bool is_too_long =
      (now < surge_end_time_ && !has_stalled_) || (is_throttling_ && queue_delay_ > kMaxQueueDelay);
  return is_too_long && get_importance() == Importance::ordinary;
}

void LoadMonitor::finish_read(TimePoint start_time, TimePoint now, bool has_backlog,
                              absl::FunctionRef<HostCounters()> read_counters) {
  interval_.start = std::min(interval_.start, start_time);
  interval_.packet_count += std::exchange(read_packet_count_, 0);
  interval_.has_emptied |= !has_backlog;
  has_backlog_ = has_backlog && queue_delay_ > kBacklogDelay;
  if (!has_backlog) {
    drain_time_ = start_time;
    check_time_ = kNever;
    is_discarding_ = false;
  }
  if (now - interval_.start >= kSampleInterval) {
    finish_interval(now, read_counters);
    interval_ = {.start = now, .initial_queue_delay = queue_delay_, .has_emptied = !has_backlog};
  }
}

void LoadMonitor::finish_interval(TimePoint now, absl::FunctionRef<HostCounters()> read_counters) {
  LoadSample sample{.length = now - interval_.start,
                    .is_saturated = !interval_.has_emptied,
                    .has_discards = interval_.admitted_count < interval_.packet_count,
                    .queue_delay = queue_delay_,
                    .mean_queue_delay = interval_.total_queue_delay /
                                        std::max<Duration::rep>(interval_.packet_count, 1)};
  if (sample.is_saturated && interval_.admitted_count > 0) {
    const Duration arrival_span = sample.length - (queue_delay_ - interval_.initial_queue_delay);
    sample.demand_ratio =
        (interval_.packet_count * to_seconds(sample.length)) /
        (interval_.admitted_count *
         to_seconds(std::max(arrival_span, sample.length / kMaxQueueGrowthRatio)));
  }

  const auto previous = std::exchange(counters_, interval_.packet_count < kMinBusyPacketCount
                                                     ? std::nullopt
                                                     : std::optional{read_counters()});
  const bool had_overflowed = std::exchange(has_overflowed_, false);
  if (previous && counters_) {
    sample.utilization =
        std::clamp(to_seconds(counters_->cpu_time - previous->cpu_time) / to_seconds(sample.length),
                   0.0, 1.0) /
        counters_->cpu_quota;
    has_overflowed_ = counters_->socket_drop_count != previous->socket_drop_count;
  }
  // A small socket buffer turns delay into loss. One stall overflows it in only one interval.
  if (has_overflowed_ && had_overflowed) {
    sample.is_saturated = true;
    sample.queue_delay = std::max(sample.queue_delay, kMaxQueueDelay);
  }
  sample_ = sample;
}

}  // namespace mpdgram::endpoint
