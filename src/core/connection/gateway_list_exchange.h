#pragma once

#include <optional>
#include <utility>

#include "core/connection/control_outbox.h"

namespace mpdgram::connection {

/// Tells each end of a connection which gateway list the other has. The robot states its list
/// first, and the gateway its own only if that differs. The download needs no connection.
class GatewayListExchange {
 public:
  /// `outbox` must outlive the exchange.
  explicit GatewayListExchange(ControlOutbox& outbox) : outbox_(outbox) {}

  /// Identifies the robot's list, if the robot has stated it.
  [[nodiscard]] const std::optional<wire::GatewayListId>& get_robot_list_id() const {
    return robot_list_id_;
  }

  // On a robot.
  void announce_list(const wire::GatewayListId& list_id) {
    if (std::exchange(robot_list_id_, list_id) != list_id) {
      outbox_.queue_message(list_id);
    }
  }
  void handle_gateway_list_id(const wire::GatewayListId& list_id) {
    gateway_list_id_ = list_id;
    is_offer_new_ = true;
  }
  [[nodiscard]] bool has_new_offer() const { return is_offer_new_; }
  /// Returns each announcement of the gateway once.
  [[nodiscard]] std::optional<wire::GatewayListId> poll_offer() {
    return std::exchange(is_offer_new_, false) ? std::optional{gateway_list_id_} : std::nullopt;
  }

  // On a gateway.
  void offer_list(const wire::GatewayListId& list_id) {
    is_offer_new_ |= std::exchange(gateway_list_id_, list_id) != list_id;
  }
  void handle_robot_list_id(const wire::GatewayListId& list_id) { robot_list_id_ = list_id; }
  /// Announces the offered list, if that is due.
  void queue_offer() {
    if (is_offer_new_ && robot_list_id_ && robot_list_id_ != gateway_list_id_) {
      is_offer_new_ = false;
      outbox_.queue_message(gateway_list_id_);
    }
  }
  /// Returns true if the offered list has the version of the robot's, but other content.
  [[nodiscard]] bool has_conflict() const {
    return robot_list_id_ && robot_list_id_->version == gateway_list_id_.version &&
           robot_list_id_ != gateway_list_id_;
  }

 private:
  ControlOutbox& outbox_;
  /// Whether the gateway has yet to announce `gateway_list_id_`, or the robot to poll it.
  bool is_offer_new_ = false;
  std::optional<wire::GatewayListId> robot_list_id_;
  wire::GatewayListId gateway_list_id_;
};

}  // namespace mpdgram::connection
