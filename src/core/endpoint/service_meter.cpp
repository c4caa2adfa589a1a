#include "core/endpoint/service_meter.h"

#include <bit>
#include <utility>

namespace mpdgram::endpoint {
namespace {

void update_bit_counts(wire::ServiceSet previous, wire::ServiceSet current,
                       ServiceCounts::Counts& counts) {
  for (wire::ServiceSet changed = previous ^ current; changed != 0; changed &= changed - 1) {
    const auto index = static_cast<unsigned>(std::countr_zero(changed));
    counts[index] += ((current >> index) & 1U) != 0 ? 1 : -1;
  }
}

}  // namespace

void ServiceMeter::record_disposition(ChannelId channel, Disposition disposition) {
  if (channel == kReservedChannel) {  // Its bit belongs to an application's channel.
    control_expiry_time_ = update_time_ + kChannelTimeout;
    return;
  }
  const wire::ServiceSet service = wire::get_channel_service(channel);
  seen_ |= service;
  if (is_success(disposition)) {
    (disposition == Disposition::delivered ? delivered_ : forwarded_) |= service;
  } else if (disposition != Disposition::relayed) {
    missed_ |= service;
  }
}

void ServiceMeter::update_counts(TimePoint now, Conditions conditions, ServiceCounts& counts) {
  update_time_ = now + kInterval;
  counts_ = &counts;
  update_channels(now, conditions.unreachable_services);
  standing_.used |= wire::kLogService;
  (conditions.is_log_failing ? standing_.failing : standing_.working) |= wire::kLogService;

  const wire::ServiceSet hidden =
      conditions.is_driven ? standing_.working & wire::kChannelServices : 0;
  Standing visible = standing_;
  visible.used &= ~hidden;
  visible.working &= ~hidden;
  publish_standing(visible);
}

void ServiceMeter::update_channels(TimePoint now, wire::ServiceSet unreachable) {
  const wire::ServiceSet seen = std::exchange(seen_, 0);
  const wire::ServiceSet forwarded = std::exchange(forwarded_, 0);
  const wire::ServiceSet failing = (std::exchange(missed_, 0) | forwarded) &
                                   ~(std::exchange(delivered_, 0) | (forwarded & ~unreachable));
  recent_ |= seen;
  standing_.used = (standing_.used & wire::kChannelServices) | seen;
  if (now >= expiry_time_) {
    expiry_time_ = now + kChannelTimeout;
    standing_.used = std::exchange(recent_, 0);
  }
  standing_.failing = ((standing_.failing & ~seen) | failing) & standing_.used;
  standing_.working = standing_.used & ~standing_.failing;
}

void ServiceMeter::publish_standing(const Standing& standing) {
  if (counts_ != nullptr) {
    const Standing previous = std::exchange(published_, standing);
    update_bit_counts(previous.used, standing.used, counts_->used);
    update_bit_counts(previous.working, standing.working, counts_->working);
    update_bit_counts(previous.failing, standing.failing, counts_->failing);
  }
}

}  // namespace mpdgram::endpoint
