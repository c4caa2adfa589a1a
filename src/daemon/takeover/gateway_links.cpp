#include "daemon/takeover/gateway_links.h"

#include <algorithm>

#include <fmt/core.h>

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// Returns the configuration of the endpoint for the gateway at `gateway_index` in `config`.
RobotConfig select_gateway(RobotConfig config, std::size_t gateway_index) {
  for (PathConfig& path : config.paths) {
    if (path.via.size() > 1) {
      path.via = {path.via[gateway_index]};
    }
  }
  config.gateways = {config.gateways[gateway_index]};
  config.state_directory /= fmt::format("gateway-{}", gateway_index);
  if (!config.capture_file.empty() && gateway_index > 0) {
    config.capture_file += fmt::format(".{}", gateway_index);
  }
  return config;
}

std::string describe_progress(RequestProgress progress, std::string_view gateway_name) {
  switch (progress) {
    case RequestProgress::not_operator:
      return "this key is not an operator's; move it from the robots file to the operators file";
    case RequestProgress::unknown_robot:
      return "the name is not in the gateways' robots file";
    case RequestProgress::standby:
    case RequestProgress::robot_silent:
      return fmt::format("it is connected to gateway {}, but its paths are silent or too slow",
                         gateway_name);
    case RequestProgress::forwarded:
      break;
  }
  return fmt::format(
      "it is connected to gateway {}, but does not answer lease requests; a robot has lease "
      "support "
      "only if it runs `mpdgram robot`",
      gateway_name);
}

}  // namespace

void GatewayLink::send_message(const ControlMessage& message) const {
  if (state.is_connected) {
    (void)endpoint->send(encode_control_message(message), kControlSendOptions);
  }
}

Result<void> GatewayLinks::open_links(const RobotConfig& config) {
  Result<void> result;
  for (std::size_t index = 0; result && index < config.gateways.size(); ++index) {
    result = add_link(select_gateway(config, index));
  }
  return result;
}

Result<void> GatewayLinks::add_link(const RobotConfig& config) {
  return open_robot(config).and_then([&](std::unique_ptr<Robot> endpoint) {
    return poller_.add_descriptor(endpoint->get_descriptor(), next_token_).map([&] {
      links_[next_token_++] = {.endpoint = std::move(endpoint),
                               .name = config.gateways.front().address,
                               .state = {.change_time = io::read_host_time()}};
    });
  });
}

std::string GatewayLinks::describe_silence() const {
  // A gateway that knows the robot and is not connected to it sends no answer.
  const auto get_rank = [](const auto& entry) {
    const GatewayLink& link = entry.second;
    const bool has_robot = link.answer && link.answer->progress >= RequestProgress::robot_silent;
    return std::tuple{link.state.is_connected, has_robot, !link.answer,
                      link.answer.value_or(GatewayAnswer{}).progress,
                      link.state.rejection_reason == RejectionReason::unauthorized};
  };
  const GatewayLink& link = std::ranges::max_element(links_, {}, get_rank)->second;
  if (link.state.is_connected) {
    return link.answer ? describe_progress(link.answer->progress, link.name)
                       : "it is not connected to any reachable gateway";
  }
  return link.state.rejection_reason == RejectionReason::unauthorized
             ? "this key is not in the gateways' operators file, or a gateway's public key is wrong"
             : "no gateway accepted a connection; check their addresses and public keys";
}

}  // namespace mpdgram::daemon
