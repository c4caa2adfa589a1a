#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/gateway/ingress_relief.h"
#include "core/gateway/load/load_controller.h"
#include "core/gateway/traffic_sampler.h"
#include "core/handshake/handshake_payloads.h"

namespace mpdgram::gateway {

/// Moves robots between gateways that know nothing of each other. A gateway offers migration to its
/// robots in turn, and tells each its wire::GatewayCondition. The robot passes that to another
/// gateway, which accepts it only if it has clearly less load for its weight, or clearly less loss
/// (journal/gateway-balance.md).
///
/// Only a gateway with spare capacity accepts, and any such gateway accepts the robots of an
/// overloaded one. Capacity is CPU time, and the network in front of the gateway.
class Rebalancer {
 public:
  /// The references must outlive the rebalancer.
  Rebalancer(endpoint::SessionTable& sessions, const load::LoadController& load,
             SharedMonitors& monitors, std::size_t worker_count)
      : sessions_(sessions), load_(load), monitors_(monitors), worker_count_(worker_count) {}

  /// Returns true if this gateway takes the robot of `offer`, whose load counts from then on.
  [[nodiscard]] bool admit_offer(TimePoint now, const handshake::MigrationOffer& offer);
  /// Call it after each packet of `session`.
  void observe_session(TimePoint now, const endpoint::Session& session) {
    if ((!loss_offer_times_.empty() || ingress_relief_.has_offers()) &&
        session.get_connection().get_move_intent() >= wire::MoveIntent::leave) {
      handle_departure(now, session.get_id());
    }
  }

  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(sampler_.get_next_timeout(),
                    sessions_.get_live_count() == 0 ? kNever : turn_time_);
  }

 private:
  [[nodiscard]] bool has_capacity(TimePoint now, const handshake::MigrationOffer& offer) const;
  [[nodiscard]] bool is_underloaded(const handshake::MigrationOffer& offer) const;
  /// Returns true if the loss here is no reason to decline `offer`.
  [[nodiscard]] bool admit_by_loss(TimePoint now, const handshake::MigrationOffer& offer);
  [[nodiscard]] bool start_loss_trial(TimePoint now, Duration interval);
  [[nodiscard]] double get_stated_loss() const;
  void handle_departure(TimePoint now, ConnectionId id);
  void take_turn(TimePoint now);
  /// Sends many migration offers while the loss is new, or while robots leave because of it.
  void offer_evacuation(TimePoint now);
  /// Sends a migration offer with `cause` to the next robot that is connected and may follow it.
  void offer_migration_to_next_robot(TimePoint now, wire::MoveCause cause);
  void offer_migration(TimePoint now, ConnectionId id, wire::MoveCause cause);

  endpoint::SessionTable& sessions_;
  const load::LoadController& load_;
  SharedMonitors& monitors_;
  std::size_t worker_count_;
  TrafficSampler sampler_{sessions_, monitors_};
  IngressRelief ingress_relief_{monitors_};
  endpoint::SessionTable::Cursor cursor_ = 0;
  /// This worker's robots and the gateway's load at `change_time_`.
  std::size_t previous_robot_count_ = 0;
  double previous_load_ = 0;
  TimePoint turn_time_;
  TimePoint change_time_;
  TimePoint migration_offer_time_;

  /// The sessions whose latest migration offer is recent, and had the cause `loss`.
  absl::flat_hash_map<ConnectionId, TimePoint> loss_offer_times_;
  endpoint::SessionTable::Cursor evacuation_cursor_ = 0;
  TimePoint evacuation_end_time_ = kDistantPast;
  double known_loss_ = 0;  ///< The lowest stated loss since the latest rise.
  TimePoint loss_rise_time_ = kDistantPast;
  double loss_at_rise_ = 0;
  TimePoint loss_offer_time_ = kDistantPast;  ///< Of the latest one outside an evacuation.
};

}  // namespace mpdgram::gateway
