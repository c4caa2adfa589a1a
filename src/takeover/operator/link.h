#pragma once

#include <deque>
#include <optional>
#include <string>

#include "api/internal_endpoint.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// An operator's connection to one gateway.
struct Link {
  api::InternalRobot& endpoint;
  std::string name;  ///< Of the gateway.
  Epoch epoch = 0;   ///< Of the latest connection.
  bool is_connected = false;
  bool is_unauthorized = false;  ///< The gateway has rejected the latest handshake.
  /// The latest answer on the current connection.
  std::optional<GatewayAnswer> answer;

  void handle_event(const Event& event);
  /// Returns true if the gateway's feedback is on time on some path.
  [[nodiscard]] bool is_responsive() const;
  /// A refusal is ignored, because the operator repeats its messages.
  void send_message(const ControlMessage& message) const;
};

/// Returns the round-trip time of the most distant connected gateway, on its fastest path.
[[nodiscard]] Duration measure_max_rtt(const std::deque<Link>& links);
/// Returns why no robot answers, evaluated by the gateway at which requests progress furthest.
[[nodiscard]] std::string describe_silence(const std::deque<Link>& links);

}  // namespace mpdgram::takeover
