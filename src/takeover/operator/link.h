#pragma once

#include <optional>
#include <string>

#include "api/internal_endpoint.h"
#include "base/duration_math.h"
#include "base/rate_limiter.h"
#include "takeover/control_message.h"
#include "takeover/stream/stream_sender.h"

namespace mpdgram::takeover {

/// An operator's connection to one gateway, which all of its robots share.
struct Link {
  api::InternalStation& station;
  LinkId id{};
  Epoch epoch = 0;  ///< Of the latest connection.
  bool is_connected = false;
  bool is_supervisor = false;          ///< The operator's role at the gateway.
  bool is_renewal_unanswered = false;  ///< Of the operator's latest credential.
  /// Why the gateway has rejected the latest handshake, if a retry cannot succeed.
  std::optional<RejectionReason> rejection_reason;
  /// Why the gateway has rejected the latest handshake, if a retry can succeed.
  std::optional<RejectionReason> temporary_rejection_reason;
  TimePoint rejection_time = kDistantPast;
  /// Whether it is connected and its gateway answers, and since when that has been so.
  bool is_reachable = false;
  TimePoint reachability_time = station.get_time();
  TimePoint answer_time = TimePoint::min();   ///< Of the latest GatewayAnswer.
  TimePoint traffic_time = TimePoint::min();  ///< Of the latest RelayedDatagram or Command.
  mutable RateLimiter refresh_limiter;        ///< See RobotLocator.

  void handle_event(const Event& event);
  [[nodiscard]] LinkStatus get_status() const { return station.get_link_status(id); }
  [[nodiscard]] const std::string& get_name() const {
    return station.get_peer(get_status().gateway)->name;
  }
  /// Returns true if the gateway may still apply a grant that the operator has replaced.
  [[nodiscard]] bool has_outdated_grant() const {
    return is_renewal_unanswered && get_status().has_grant;
  }
  [[nodiscard]] RouteId get_route() const { return RouteId{static_cast<std::uint64_t>(id)}; }
  [[nodiscard]] bool has_queued_datagrams() const { return station.has_queued_datagrams(id); }
  /// Returns the deadline of a batch that is sent now with `options`, which need not be valid.
  [[nodiscard]] TimePoint compute_deadline(const SendOptions& options) const {
    const TimePoint now = station.get_time();
    return std::min(options.capture_time.value_or(now), now) +
           std::clamp(options.lifetime, kMinLifetime, kMaxLifetime);
  }
  /// A refusal is ignored, because the operator repeats its messages.
  void send_message(const ControlMessage& message, const SendOptions& options) const;
  void record_event(const EventRecord& record) const {
    station.record_event(get_status().gateway, record);
  }
};

}  // namespace mpdgram::takeover
