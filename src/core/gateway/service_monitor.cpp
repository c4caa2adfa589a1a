#include "core/gateway/service_monitor.h"

namespace mpdgram::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUpdateInterval = 100ms;
/// A service must be bad or good for this long, by when a change that affects all gateways has
/// reached the meters of each.
constexpr Duration kConfirmationTime = 2 * endpoint::ServiceMeter::kInterval;
/// Fewer robots that send on an unread channel may have cameras that nobody watches.
constexpr int kMinWidespreadCount = 4;
/// A robot may try a suspect gateway this long after the service last failed a robot. If it does
/// not arrive, because its handshake was lost, another one may try after the second time.
constexpr Duration kTrialInterval = 15s;
constexpr Duration kTrialTimeout = 4s;
/// After its start, a gateway waits this long for a ready application before a robot may try a
/// channel. Only a trial detects applications that read single robots.
constexpr Duration kApplicationStartTimeout = 60s;

wire::ServiceSet make_service_set(const ChannelSet& channels) {
  wire::ServiceSet services = 0;
  for (const ChannelId channel : list_channels(channels)) {
    services |= wire::get_channel_service(channel);
  }
  return services;
}

void assign_service(std::atomic<wire::ServiceSet>& set, wire::ServiceSet service, bool is_member) {
  set = is_member ? set | service : set & ~service;
}

}  // namespace

void ServiceMonitor::assess_session(TimePoint now, endpoint::Session& session,
                                    bool is_log_failing) {
  endpoint::ServiceMeter& meter = session.get_service_meter();
  connection::Connection& connection = session.get_connection();
  meter.update_counts(now, {is_log_failing, session.is_driven(), unreachable_}, counts_);
  update_states(now);

  const endpoint::ServiceMeter::Standing& standing = meter.get_standing();
  wire::ServiceNotice notice{.working = working_ & standing.used,
                             .failing = failing_ & standing.failing};
  if (meter.has_working_channel(now)) {
    notice.failing &= widespread_ | expected_ | ~wire::kChannelServices;
  }
  if (std::exchange(meter.notice, notice) != notice) {
    connection.send_message(now, notice);
  }
}

void ServiceMonitor::set_readiness(TimePoint now, const ChannelReadiness& readiness) {
  expected_ |= make_service_set(readiness.expected);
  ready_ = make_service_set(readiness.ready) | (readiness.is_log_ready ? wire::kLogService : 0);
  unreachable_ = make_service_set(readiness.unreachable);
  if (first_readiness_time_.load() == kNever) {
    first_readiness_time_ = now;
  }
  update_states(now);
}

bool ServiceMonitor::admit_offer(TimePoint now, const handshake::MigrationOffer& offer) {
  wire::ServiceSet worse_services = offer.services.working & suspect_;
  const bool is_fault = offer.cause == wire::MoveCause::fault;
  if (is_fault) {
    worse_services &= ~working_;
    if ((offer.services.failing & working_) == 0) {
      // Only a trial shows that a service has recovered whose readiness did not change.
      const wire::ServiceSet trial_services =
          offer.services.failing & suspect_ & get_trial_candidates();
      if (trial_services == 0) {
        return false;
      }
      worse_services |= trial_services;
    }
  } else if (const TimePoint start_time = first_readiness_time_; start_time != kNever) {
    const wire::ServiceSet unready_channels =
        offer.services.working & wire::kChannelServices & ~(ready_ | working_);
    if (unready_channels != 0 && now < start_time + kApplicationStartTimeout) {
      return false;
    }
    worse_services |= unready_channels;
  }
  for (std::size_t index = 0; index < trial_times_.size(); ++index) {
    if ((worse_services >> index & 1U) != 0 &&
        (now < trial_times_[index].load() || (is_fault && counts_.used[index] > 0))) {
      return false;
    }
  }
  TimePoint trial_time = next_trial_time_;
  return worse_services == 0 || (now >= trial_time && next_trial_time_.compare_exchange_strong(
                                                          trial_time, now + kTrialTimeout));
}

ServiceStates ServiceMonitor::get_states() const {
  wire::ServiceSet used = 0;
  for (std::size_t index = 0; index < counts_.used.size(); ++index) {
    used |= counts_.used[index] > 0 ? 1U << index : 0;
  }
  return {.working = working_ & (used | ready_ | wire::kLogService),
          .failing = failing_,
          .used = used,
          .expected = expected_ | ~wire::kChannelServices};
}

void ServiceMonitor::update_states(TimePoint now) {
  TimePoint update_time = update_time_;
  if (now < update_time || !update_time_.compare_exchange_strong(update_time, kNever)) {
    return;
  }
  for (std::size_t index = 0; index < trends_.size(); ++index) {
    apply_readiness(now, index);
    update_state(now, index);
  }
  update_time_ = now + kUpdateInterval;
}

void ServiceMonitor::apply_readiness(TimePoint now, std::size_t index) {
  const wire::ServiceSet service = 1U << index;
  const bool is_ready = (ready_ & service) != 0;
  Trend& trend = trends_[index];
  const bool has_changed = std::exchange(trend.is_ready, is_ready) != is_ready;
  if (has_changed) {
    trend.ready_since = is_ready ? now : kNever;
    trend.outdated_until = is_ready ? now : now + 2 * endpoint::ServiceMeter::kChannelTimeout;
  }
  const bool is_confirmed = trend.ready_since <= now - kConfirmationTime;
  // An idle socket may belong to a stalled application, but the log's writer retries on its own.
  if (is_confirmed && service != wire::kLogService) {
    trend.ready_since = kNever;
  }
  // The service stays suspect, so an application that keeps failing attracts few robots for
  // balance.
  if (counts_.used[index] == 0 && (is_ready ? is_confirmed : has_changed)) {
    assign_service(working_, service, is_ready);
    assign_service(failing_, service, !is_ready && (failing_ & service) != 0);
    trend.good_since = kNever;
    trend.bad_since = kNever;
  }
}

void ServiceMonitor::update_state(TimePoint now, std::size_t index) {
  const int used_count = counts_.used[index];
  const int failing_count = counts_.failing[index];
  if (used_count == 0) {
    return;
  }
  const wire::ServiceSet service = 1U << index;
  const bool is_widespread = failing_count >= kMinWidespreadCount;
  Trend& trend = trends_[index];
  const bool is_bad = 4 * failing_count >= 3 * used_count;
  const bool is_good = 2 * counts_.working[index] > used_count && now >= trend.outdated_until;
  trend.bad_since = is_bad ? std::min(trend.bad_since, now) : kNever;
  trend.good_since = is_good ? std::min(trend.good_since, now) : kNever;

  // Only success ends a failure. Fewer failures may just mean that their robots have left.
  const bool is_failing =
      trend.bad_since <= now - kConfirmationTime || ((failing_ & service) != 0 && !is_good);
  const bool is_working =
      trend.good_since <= now - kConfirmationTime || ((working_ & service) != 0 && is_good);
  if (is_bad || (is_failing && failing_count > 0)) {
    trial_times_[index] = now + kTrialInterval;
  }
  assign_service(working_, service, is_working);
  assign_service(failing_, service, is_failing);
  assign_service(suspect_, service, is_failing || is_bad);
  assign_service(widespread_, service,
                 (is_failing || is_bad) && (is_widespread || (widespread_ & service) != 0));
}

}  // namespace mpdgram::gateway
