#pragma once

#include <deque>
#include <optional>
#include <string>

#include "takeover/control_message.h"
#include "takeover/operator/link_endpoint.h"
#include "takeover/stream/stream_sender.h"

namespace mpdgram::takeover {

/// An operator's connection to one gateway.
struct Link {
  LinkEndpoint endpoint;
  std::string name;  ///< Of the gateway.
  RouteId route{};
  Epoch epoch = 0;  ///< Of the latest connection.
  bool is_connected = false;
  /// Why the gateway has rejected the latest handshake, if a retry cannot succeed.
  std::optional<RejectionReason> rejection_reason;
  /// The latest answer on the current connection.
  std::optional<GatewayAnswer> answer;
  bool has_status = false;  ///< A robot has answered on the current connection.
  /// When the current connection began. Before the first one, when the link was added.
  TimePoint connection_time = endpoint.get_time();
  SendOptions control_options = kControlSendOptions;
  /// Whether it is connected and its gateway answers, and since when that has been so.
  bool is_reachable = false;
  TimePoint reachability_time = connection_time;

  void handle_event(const Event& event);
  /// Returns true if the gateway's feedback is on time on some path.
  [[nodiscard]] bool is_responsive() const { return endpoint.get_status().is_responsive; }
  /// Returns the round-trip time on the fastest path, or 0 without a connection.
  [[nodiscard]] Duration measure_rtt() const { return endpoint.get_status().rtt; }
  /// Returns true if a robot at this gateway may not have had the time to answer a request yet.
  [[nodiscard]] bool awaits_answer(TimePoint now) const;
  /// Returns the deadline of a batch that is sent now with `options`, which need not be valid.
  [[nodiscard]] TimePoint compute_deadline(const SendOptions& options) const {
    const TimePoint now = endpoint.get_time();
    return std::min(options.capture_time.value_or(now), now) +
           std::clamp(options.lifetime, kMinLifetime, kMaxLifetime);
  }
  /// A refusal is ignored, because the operator repeats its messages.
  void send_message(const ControlMessage& message, std::uint16_t subchannel = 0,
                    Priority priority = kControlSendOptions.priority) const;
};

/// Returns the round-trip time of the most distant connected gateway.
[[nodiscard]] Duration measure_max_rtt(const std::deque<Link>& links);
/// Returns why no robot answers, evaluated by the gateway at which requests progress furthest.
[[nodiscard]] std::string describe_silence(const std::deque<Link>& links);

}  // namespace mpdgram::takeover
