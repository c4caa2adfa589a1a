#include "takeover/operator/robot_locator.h"

#include <algorithm>
#include <tuple>

#include "core/subflow/feature_negotiation.h"

namespace mpdgram::takeover {
namespace {

using namespace std::chrono_literals;

/// Under half of the time for which a gateway parks a request.
constexpr Duration kParkedInterval = 30s;
/// A gateway does not park a request that it refuses, and its key files may change.
constexpr Duration kRefusedInterval = 1s;
/// After this time without an answer, the refresh of a parked request counts as lost.
constexpr Duration kRefreshTimeout = 1s;
/// For each gateway, so that the refreshes of 1,000 observations take 20 s, and fill no queue.
constexpr RateLimit kRefreshLimit{.events_per_second = 50, .burst_size = 5};
/// How long after the start a gateway may take to answer the handshake, and to complete it. One
/// that is farther away could not serve the default lifetime.
constexpr Duration kHandshakeAnswerTimeout = 120ms;
constexpr Duration kHandshakeTimeout = 800ms;
/// How long a gateway may take to answer a request, beyond its round trip.
constexpr Duration kAnswerMargin = 20ms;
/// A robot that takes longer to answer a forwarded request counts as having no lease support.
constexpr Duration kFirstStatusTimeout = 1s;

}  // namespace

bool RobotLocator::take_request(TimePoint now, const Link& link, Duration interval,
                                Urgency urgency) {
  Contact& contact = contacts_[link.id];
  if (contact.progress <= RequestProgress::elsewhere) {
    if (!link.is_reachable) {
      return false;
    }
    if (!contact.progress) {
      interval = std::min(interval, kTickInterval);
    } else if (urgency != Urgency::search) {
      const Duration parked_interval = contact.is_answered ? kParkedInterval : kRefreshTimeout;
      interval =
          contact.progress == RequestProgress::elsewhere ? parked_interval : kRefusedInterval;
    }
  }
  const bool is_paced =
      urgency == Urgency::observation && contact.progress == RequestProgress::elsewhere;
  if (!link.is_connected || now < contact.request_time + interval - kTickInterval / 2 ||
      (is_paced && !link.refresh_limiter.take_token(now, kRefreshLimit))) {
    return false;
  }
  contact.request_time = now;
  contact.is_answered = false;
  if (!contact.wait_end) {
    contact.wait_end = now + link.get_status().rtt + kAnswerMargin;
  }
  return true;
}

bool RobotLocator::record_answer(TimePoint now, const Link& link, RequestProgress progress) {
  Contact& contact = contacts_[link.id];
  const auto previous = std::exchange(contact.progress, progress);
  contact.is_answered = true;
  if (progress <= RequestProgress::elsewhere) {
    contact.has_status = contact.is_skipped = false;
  }
  if (progress != RequestProgress::forwarded || contact.has_status) {
    contact.wait_end = kDistantPast;
  } else if (previous != progress) {
    contact.wait_end = now + kFirstStatusTimeout;
  }
  return previous && previous <= RequestProgress::elsewhere &&
         progress > RequestProgress::elsewhere;
}

bool RobotLocator::record_status(const Link& link) {
  Contact& contact = contacts_[link.id];
  contact.progress = RequestProgress::forwarded;
  contact.has_status = true;
  contact.wait_end = kDistantPast;
  return std::exchange(contact.is_skipped, false);
}

void RobotLocator::forget_answers(const Link* link) {
  for (auto& [id, contact] : contacts_) {
    if (link != nullptr ? id == link->id : contact.progress == RequestProgress::elsewhere) {
      contact = {.is_skipped = contact.is_skipped};
    }
  }
}

void RobotLocator::refresh_requests() {
  for (auto& [id, contact] : contacts_) {
    contact.request_time = kDistantPast;
  }
}

void RobotLocator::skip_silent_links() {
  for (const Link& link : links_) {
    Contact& contact = contacts_[link.id];
    contact.is_skipped = !link.is_reachable || !contact.progress;
  }
}

TimePoint RobotLocator::get_lookup_end() const {
  TimePoint end = kDistantPast;
  for (const Link& link : links_) {
    if (link.is_reachable) {
      end = std::max(end, contacts_[link.id].wait_end.value_or(kNever));
    } else if (link.epoch == 0 && !link.rejection_reason) {
      end = std::max(
          end, link.reachability_time +
                   (link.get_status().has_session ? kHandshakeTimeout : kHandshakeAnswerTimeout));
    }
  }
  return end;
}

std::string RobotLocator::describe_silence() const {
  if (std::ranges::count(links_, RejectionReason::duplicate_key, &Link::rejection_reason) > 0) {
    return "another running process uses this operator's key; stop it, or use another key";
  }
  const Link& link = *std::ranges::max_element(links_, {}, [this](const Link& entry) {
    return std::tuple{entry.is_connected,
                      contacts_[entry.id].progress.value_or(RequestProgress::not_operator),
                      entry.is_reachable,
                      entry.rejection_reason == RejectionReason::unauthorized,
                      entry.rejection_reason.has_value(),
                      entry.temporary_rejection_reason.has_value()};
  });
  if (link.is_connected) {
    return describe_progress(contacts_[link.id].progress.value_or(RequestProgress::elsewhere),
                             link);
  }
  if (const GrantError error = link.get_status().grant_error; error != GrantError::none) {
    return std::string{describe_grant_error(error)};
  }
  if (link.rejection_reason == RejectionReason::unsupported_version) {
    return "the gateways have another wire version: " + subflow::describe_wire_version();
  }
  if (link.rejection_reason) {
    return "this key is not in the gateways' operators file, or a gateway's public key is wrong";
  }
  if (link.temporary_rejection_reason) {
    return fmt::format("no gateway accepted a connection: gateway {} {}", link.get_name(),
                       link.temporary_rejection_reason == RejectionReason::full
                           ? "is full; raise its connection limit, or add a gateway"
                           : "is shutting down");
  }
  const std::string fault = link.station.describe_network_fault();
  return fault.empty() ? "no gateway accepted a connection, and none has answered; check their "
                         "addresses, and that no firewall blocks UDP"
                       : fmt::format("no gateway accepted a connection: {}", fault);
}

std::string describe_progress(RequestProgress progress, const Link& link) {
  const std::string& gateway_name = link.get_name();
  switch (progress) {
    case RequestProgress::not_operator:
      return "this key is not an operator's; move it from the robots file to the operators file";
    case RequestProgress::unknown_robot:
      return "the name is not in the gateways' robots file";
    case RequestProgress::not_permitted:
      return link.get_status().has_grant ? std::string{kGrantScopeReason}
                                         : "this key may only observe; remove `observer` from its "
                                           "line in the operators file";
    case RequestProgress::elsewhere:
    case RequestProgress::idle_standby:
      return "it is not connected to any reachable gateway";
    case RequestProgress::standby:
    case RequestProgress::robot_silent:
      return fmt::format("it is connected to gateway {}, but its paths are silent or too slow",
                         gateway_name);
    case RequestProgress::forwarded:
      break;
  }
  return fmt::format(
      "it is connected to gateway {}, but does not answer lease requests; a robot has lease "
      "support only if it runs `mpdgram robot`",
      gateway_name);
}

}  // namespace mpdgram::takeover
