#pragma once

#include <functional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "daemon/takeover/lease_view.h"
#include "daemon/takeover/relay_exchange.h"

namespace mpdgram::daemon {

/// Receives the LeaseChange events of robots.
using RobotEventHandler = std::function<void(const Event&)>;

/// What one worker knows of the operators' requests, and of its robots' connections and leases.
class TakeoverTable {
 public:
  /// An operator's latest LeaseRequest. Every worker has a copy.
  struct Request {
    OperatorRoute route;
    SessionId session{};
    LeaseAction action = LeaseAction::query;
    bool is_supervisor = false;
    PeerId robot{};
    TimePoint expiry;
  };
  using Requests = absl::flat_hash_map<std::string, Request>;  ///< By operator name.

  struct Connection {
    Epoch epoch = 0;
    bool is_reachable = true;
    bool has_status = false;
  };

  struct Takeover {
    /// Ends with the connection, because the next one may be that of a robot with the same key.
    LeaseView lease;
    HealthReporter health;
  };

  TakeoverTable(api::InternalGateway& gateway, RobotEventHandler handle_lease_change)
      : gateway_(gateway), handle_lease_change_(std::move(handle_lease_change)) {}

  void set_request(const std::string& operator_name, const Request& request) {
    requests_[operator_name] = request;
  }
  void apply_status(const Delivery& delivery, const LeaseStatus& status);
  void handle_robot_event(const Event& event);
  void remove_expired_state(TimePoint now);

  [[nodiscard]] const Requests& get_requests() const { return requests_; }
  [[nodiscard]] const Request* find_request(const std::string& operator_name) const;
  /// Returns null unless the holder of the lease of `robot` has requested that robot.
  [[nodiscard]] const Request* find_holder_request(PeerId robot) const;
  [[nodiscard]] bool is_granted(const Request& request) const {
    return find_holder_request(request.robot) == &request;
  }
  [[nodiscard]] const Connection* find_connection(PeerId robot) const;
  [[nodiscard]] const Takeover* find_takeover(PeerId robot) const;
  [[nodiscard]] Takeover& find_or_create_takeover(PeerId robot);

 private:
  void end_takeover(PeerId robot);

  api::InternalGateway& gateway_;
  RobotEventHandler handle_lease_change_;
  Requests requests_;
  absl::flat_hash_map<PeerId, Connection> connections_;
  absl::flat_hash_map<PeerId, Takeover> takeovers_;
};

}  // namespace mpdgram::daemon
