#include "lab/emulation/nat.h"

#include <algorithm>
#include <utility>

namespace mpdgram::emulation {
namespace {

bool has_nat_timeout(const Schedule<LinkParameters>& schedule) {
  return schedule.initial.nat_timeout > Duration{} ||
         std::ranges::any_of(schedule.changes, [](const auto& change) {
           return change.value.nat_timeout > Duration{};
         });
}

}  // namespace

Nat::Nat(const LinkConfig& link, const TrafficPeriod& period)
    : link_(&link),
      period_(&period),
      can_expire_(!link.rebind_times.empty() || has_nat_timeout(link.parameters.up)) {}

MappingId Nat::refresh_mapping(TimePoint now) {
  expire_mapping(now);
  if (!is_mapped_) {
    is_mapped_ = true;
    ++mapping_;
  }
  refresh_time_ = now;
  return mapping_;
}

bool Nat::has_mapping(TimePoint now, MappingId mapping) {
  expire_mapping(now);
  return (is_mapped_ && mapping == mapping_) ||
         (has_previous_mapping_ && static_cast<MappingId>(mapping + 1) == mapping_);
}

void Nat::add_mapping(TimePoint now) {
  expire_mapping(now);
  has_previous_mapping_ = std::exchange(is_mapped_, true);
  ++mapping_;
  refresh_time_ = now;
}

void Nat::expire_mapping(TimePoint now) {
  if (!can_expire_) {
    return;
  }
  const auto& rebind_times = link_->rebind_times;
  while (next_rebind_index_ < rebind_times.size() &&
         period_->get_time(rebind_times[next_rebind_index_]) <= now) {
    ++next_rebind_index_;
    discard_mapping();
  }
  const Duration timeout = period_->find_segment(link_->parameters.up, now).value.nat_timeout;
  if (timeout > Duration{} && now - refresh_time_ > timeout) {
    discard_mapping();
  }
}

}  // namespace mpdgram::emulation
