#include "daemon/channels/stalled_member_filter.h"

#include <algorithm>
#include <utility>

namespace mpdgram::daemon {
namespace {

/// Trials are this many sample intervals apart on average, and a burst takes those of this time.
constexpr int kTrialIntervalFactor = 2;
constexpr Duration kTrialBurstDuration = 250ms;
/// Another sender can make a trial fail, so it is repeated. Each repetition leaves an old datagram
/// in the stalled socket, so their interval doubles.
constexpr Duration kMinTrialRetryInterval = 2s;
constexpr Duration kMinTrialBackoff = 50ms;
/// Separates the repetitions of several workers. Outcomes are unknown for as long as those
/// continue.
constexpr Duration kTrialRetryJitter = 100ms;

/// Returns from half of `max_backoff` to all of it, by a multiplicative hash of the flow's port.
Duration select_backoff(const EgressFlow& flow, Duration max_backoff) {
  return max_backoff / 2 +
         max_backoff / 131'072 * static_cast<std::uint16_t>(flow.source.port * 40'503U);
}

}  // namespace

StalledMemberFilter::Route StalledMemberFilter::find_route(
    TimePoint now, EgressFlow& flow, const std::vector<std::uint64_t>& cookies) {
  MemberTrial& trial = flow.member_trial;
  if (cookies.empty()) {
    trial.unconfirmed_samples.clear();
    trial.next_sample_time = kDistantPast;
    trial.max_backoff = {};
    return Route::unknown;
  }
  if (now < trial.retry_time && std::ranges::count(cookies, trial.reached_cookie) > 0) {
    return Route::reaches_member;
  }
  if (std::ranges::includes(trial.avoided_cookies, cookies)) {
    return Route::avoids_members;
  }
  const Duration interval = kTrialIntervalFactor * inspector_.get_sample_interval();
  const RateLimit limit{.events_per_second = std::max(1, static_cast<int>(1s / interval)),
                        .burst_size = 1 + static_cast<int>(kTrialBurstDuration / interval)};
  if (now < trial.next_sample_time || !trial_limiter_.take_token(now, limit)) {
    return Route::unknown;
  }
  cookies_ = cookies;
  samples_ = sample_members(flow);
  if (trial.unconfirmed_samples.empty()) {
    return Route::on_trial;
  }
  if (std::exchange(trial.unconfirmed_samples, {}) == samples_) {
    trial = {.avoided_cookies = cookies};
    return Route::avoids_members;
  }
  // Any of the concurrent trials may have caused the change, so their repetitions must diverge.
  trial.max_backoff = std::max(kMinTrialBackoff, 2 * trial.max_backoff);
  trial.next_sample_time += select_backoff(flow, trial.max_backoff);
  return now < trial.next_sample_time ? Route::unknown : Route::on_trial;
}

StalledMemberFilter::TrialResult StalledMemberFilter::finish_trial(TimePoint now, EgressFlow& flow,
                                                                   Duration arrival_delay) {
  MemberTrial& trial = flow.member_trial;
  const std::vector<SocketSample> samples = sample_members(flow);
  const auto [before, after] = std::ranges::mismatch(samples_, samples);
  if (before == samples_.end()) {
    if (arrival_delay == 0s) {
      trial = {.avoided_cookies = cookies_};
    } else {
      trial.next_sample_time = now + arrival_delay;
      trial.unconfirmed_samples = samples;
    }
    return TrialResult::avoided;
  }
  const Duration interval = std::max(kMinTrialRetryInterval, 2 * trial.retry_interval);
  trial = {.reached_cookie = before->cookie,
           .retry_time = now + interval + select_backoff(flow, kTrialRetryJitter),
           .retry_interval = interval};
  return after != samples.end() && after->drop_count != before->drop_count ? TrialResult::dropped
                                                                           : TrialResult::queued;
}

std::vector<SocketSample> StalledMemberFilter::sample_members(const EgressFlow& flow) {
  std::ignore = inspector_.find_socket(flow.source, flow.destination, {});  // Renews the listing.
  const PortRange ports{flow.destination.port, flow.destination.port};
  std::vector<SocketSample> samples;
  for (const ListedSocket& socket :
       inspector_.list_sockets(ports).value_or(std::vector<ListedSocket>{})) {
    if (std::ranges::binary_search(cookies_, socket.sample.cookie)) {
      samples.push_back(socket.sample);
    }
  }
  return samples;
}

}  // namespace mpdgram::daemon
