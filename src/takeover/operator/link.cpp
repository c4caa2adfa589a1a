#include "takeover/operator/link.h"

#include <algorithm>
#include <tuple>

#include <fmt/format.h>

#include "core/subflow/feature_negotiation.h"

namespace mpdgram::takeover {
namespace {

/// A gateway that takes longer for its first handshake counts as unreachable.
constexpr Duration kFirstConnectionTimeout = std::chrono::milliseconds{800};
/// A robot that takes longer to answer a forwarded request counts as having no lease support.
constexpr Duration kFirstStatusTimeout = std::chrono::seconds{1};

std::string describe_progress(RequestProgress progress, std::string_view gateway_name) {
  switch (progress) {
    case RequestProgress::not_operator:
      return "this key is not an operator's; move it from the robots file to the operators file";
    case RequestProgress::unknown_robot:
      return "the name is not in the gateways' robots file";
    case RequestProgress::not_permitted:
      return "this key may only observe; remove `observer` from its line in the operators file";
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

}  // namespace

void Link::handle_event(const Event& event) {
  const bool was_reachable = is_reachable;
  if (std::holds_alternative<Connected>(event.detail)) {
    name = endpoint.get_station().get_peer(event.peer)->name;  // The gateway may have moved.
    epoch = event.epoch;
    is_connected = is_reachable = true;
    rejection_reason.reset();
    answer.reset();
    has_status = false;
    connection_time = endpoint.get_time();
  } else if (std::holds_alternative<Reset>(event.detail) && event.epoch == epoch) {
    is_connected = is_reachable = false;
  } else if (const auto* reachability = std::get_if<Reachability>(&event.detail);
             reachability != nullptr && event.epoch == epoch) {
    is_reachable = reachability->is_reachable;
  } else if (const auto* rejected = std::get_if<Rejected>(&event.detail)) {
    const bool is_permanent = rejected->reason == RejectionReason::unauthorized ||
                              rejected->reason == RejectionReason::duplicate_key ||
                              rejected->reason == RejectionReason::unsupported_version;
    rejection_reason = is_permanent ? std::optional{rejected->reason} : std::nullopt;
  }
  if (is_reachable != was_reachable) {
    reachability_time = endpoint.get_time();
  }
}

void Link::send_message(const ControlMessage& message, std::uint16_t subchannel,
                        Priority priority) const {
  if (is_connected) {
    SendOptions options = control_options;
    options.subchannel = subchannel;
    options.priority = priority;
    const EncodedMessage bytes = encode_control_message(message);
    (void)endpoint.send_batch(std::array{Payload{bytes}}, options);
  }
}

bool Link::awaits_answer(TimePoint now) const {
  if (!is_connected) {
    return epoch == 0 && !rejection_reason && now < connection_time + kFirstConnectionTimeout;
  }
  // A gateway that does not have the robot stays silent, so it gets the time for two requests.
  const bool has_robot = answer && answer->progress == RequestProgress::forwarded;
  return !has_status &&
         now < connection_time + measure_rtt() + (has_robot ? kFirstStatusTimeout : kTickInterval);
}

Duration measure_max_rtt(const std::deque<Link>& links) {
  Duration max_rtt{};
  for (const Link& link : links) {
    max_rtt = std::max(max_rtt, link.measure_rtt());
  }
  return max_rtt;
}

std::string describe_silence(const std::deque<Link>& links) {
  if (std::ranges::count(links, RejectionReason::duplicate_key, &Link::rejection_reason) > 0) {
    return "another running process uses this operator's key; stop it, or use another key";
  }
  // A gateway that knows the robot and is not connected to it sends no answer.
  const auto get_rank = [](const Link& link) {
    const bool has_robot = link.answer && link.answer->progress >= RequestProgress::robot_silent;
    return std::tuple{link.is_connected,
                      has_robot,
                      !link.answer,
                      link.answer.value_or(GatewayAnswer{}).progress,
                      link.rejection_reason == RejectionReason::unauthorized,
                      link.rejection_reason.has_value()};
  };
  const Link& link = *std::ranges::max_element(links, {}, get_rank);
  if (link.is_connected) {
    return link.answer ? describe_progress(link.answer->progress, link.name)
                       : "it is not connected to any reachable gateway";
  }
  if (link.rejection_reason == RejectionReason::unsupported_version) {
    return "the gateways have another wire version: " + subflow::describe_wire_version();
  }
  if (link.rejection_reason) {
    return "this key is not in the gateways' operators file, or a gateway's public key is wrong";
  }
  const std::string fault = link.endpoint.get_station().describe_network_fault();
  return fmt::format("no gateway accepted a connection{}",
                     fault.empty() ? ", and none has answered; check their addresses, and that no "
                                     "firewall blocks UDP"
                                   : ": " + fault);
}

}  // namespace mpdgram::takeover
