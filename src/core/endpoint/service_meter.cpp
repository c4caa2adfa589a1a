#include "core/endpoint/service_meter.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace mpdgram::endpoint {
namespace {

/// The weight of the previous intervals, which gives the loss average a memory of 2.5 s.
constexpr double kLossDecay = 0.8;
/// One interval counts with at most this share lost, so that a single outage is no lasting fault.
constexpr double kMaxIntervalLossRatio = 0.25;
/// The same for the fast average, which nears a steady loss within 1.5 s. One robot's is noisy, but
/// the mean of a gateway's robots is not.
constexpr double kFastLossDecay = 0.6;
constexpr double kMaxFastIntervalLossRatio = 0.1;
/// It needs 75 datagrams per second, or 20 from a robot and 225 from all. With fewer, equal
/// gateways would differ by chance.
constexpr double kMinDenseFastCount = 90;
constexpr double kMinFastCount = 24;
constexpr double kMinPooledFastCount = 275;
constexpr double kWorkingLossRatio = 0.02;
constexpr double kPooledWorkingLossRatio = 0.015;
constexpr double kFailingLossRatio = 0.06;
constexpr double kFailingFastLossRatio = 0.025;
/// Limits the share of that mean which a robot with a bad link has.
constexpr double kMaxContributedLossRatio = 0.08;
constexpr double kMinFailingLostCount = 2;
constexpr double kMinMeasuredCount = 8;
/// A robot that tries a lossy gateway often loses none of fewer datagrams, or only one.
constexpr std::uint64_t kMinTrialCount = 50;

void update_bit_counts(wire::ServiceSet previous, wire::ServiceSet current,
                       ServiceCounts::Counts& counts) {
  for (wire::ServiceSet changed = previous ^ current; changed != 0; changed &= changed - 1) {
    const auto index = static_cast<unsigned>(std::countr_zero(changed));
    counts[index] += ((current >> index) & 1U) != 0 ? 1 : -1;
  }
}

}  // namespace

void ServiceMeter::LossAverage::add_interval(std::uint64_t total_count,
                                             std::uint64_t total_lost_count) {
  const auto count = static_cast<double>(total_count - std::exchange(total_count_, total_count));
  const double lost_count = static_cast<double>(total_lost_count) -
                            static_cast<double>(std::exchange(total_lost_count_, total_lost_count));
  recent_count_ = kLossDecay * recent_count_ + count;
  recent_lost_count_ = kLossDecay * recent_lost_count_ +
                       std::clamp(lost_count, 0.0, kMaxIntervalLossRatio * count + 1);
  fast_count_ = kFastLossDecay * fast_count_ + count;
  fast_lost_count_ = kFastLossDecay * fast_lost_count_ +
                     std::clamp(lost_count, 0.0,
                                std::max(kMaxFastIntervalLossRatio * count, kMinFailingLostCount));
}

int ServiceMeter::LossAverage::set_standing(wire::ServiceSet service, Conditions conditions,
                                            const ServiceCounts& counts, Standing& standing) const {
  const int user_count = counts.used[std::countr_zero(service)];
  if (recent_count_ < kMinMeasuredCount) {
    return 0;
  }
  const bool has_lost_several = recent_lost_count_ >= kMinFailingLostCount;
  const bool is_dense = fast_count_ >= kMinDenseFastCount;
  const bool is_pooled =
      !is_dense && fast_count_ >= kMinFastCount && fast_count_ * user_count >= kMinPooledFastCount;
  double ratio = 0;
  if (has_lost_several && recent_lost_count_ >= kFailingLossRatio * recent_count_) {
    ratio = kMaxContributedLossRatio;
  } else if (is_dense || is_pooled) {
    ratio = std::min(fast_lost_count_ / fast_count_, kMaxContributedLossRatio);
  }
  if ((has_lost_several || is_pooled) && ratio >= kFailingFastLossRatio) {
    standing.failing |= service;
  } else if ((conditions.failing_services & service) != 0 && total_count_ < kMinTrialCount) {
    return 0;
  } else if (recent_lost_count_ <=
             (is_pooled ? kPooledWorkingLossRatio : kWorkingLossRatio) * recent_count_) {
    standing.working |= service;
  }
  standing.used |= service;
  return static_cast<int>(1000 * ratio);
}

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

void ServiceMeter::update_counts(TimePoint now, const connection::Transfer& transfer,
                                 Conditions conditions, ServiceCounts& counts) {
  update_time_ = now + kInterval;
  counts_ = &counts;
  update_channels(now, conditions.unreachable_services);
  standing_.used |= wire::kLogService;
  (conditions.is_log_failing ? standing_.failing : standing_.working) |= wire::kLogService;

  const std::uint64_t incoming_count = transfer.get_next_receive_sequence();
  uplink_.add_interval(incoming_count, incoming_count - arrival_count_);
  // Unknown outcomes would also count the faults of the robot's application and disk.
  downlink_.add_interval(transfer.get_counters().sent, transfer.get_lost_count());
  // An overloaded gateway loses datagrams too, but should lose only its surplus of robots.
  const bool is_measured = !transfer.has_receive_limit();
  standing_.uplink_loss_permille =
      is_measured ? uplink_.set_standing(wire::kUplinkService, conditions, counts, standing_) : 0;
  standing_.downlink_loss_permille =
      is_measured ? downlink_.set_standing(wire::kDownlinkService, conditions, counts, standing_)
                  : 0;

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
    counts_->loss_permille[std::countr_zero(wire::kUplinkService)] +=
        standing.uplink_loss_permille - previous.uplink_loss_permille;
    counts_->loss_permille[std::countr_zero(wire::kDownlinkService)] +=
        standing.downlink_loss_permille - previous.downlink_loss_permille;
  }
}

}  // namespace mpdgram::endpoint
