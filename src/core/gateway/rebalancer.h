#pragma once

#include "core/gateway/load/load_controller.h"
#include "core/handshake/handshake_payloads.h"

namespace mpdgram::gateway {

/// Spreads robots evenly over gateways that know nothing of each other. A gateway offers migration
/// to its robots in turn, and tells each its robot count. The robot passes that count to
/// another gateway, which accepts it only if it has clearly fewer (journal/gateway-balance.md).
///
/// Load overrides the counts: only a gateway with room accepts, and any such gateway accepts the
/// robots of one with a surplus.
class Rebalancer {
 public:
  /// The references must outlive the rebalancer. `robot_count` covers all `worker_count` workers.
  Rebalancer(endpoint::SessionTable& sessions, const load::LoadController& load,
             const endpoint::ActiveSessionCount& robot_count, std::size_t worker_count)
      : sessions_(sessions), load_(load), robot_count_(robot_count), worker_count_(worker_count) {}

  /// Returns true if this gateway should take a robot to which another one has sent
  /// `migration_offer`.
  [[nodiscard]] bool should_accept(const handshake::MigrationOffer& migration_offer) const;

  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return sessions_.get_live_count() == 0 ? kNever : turn_time_;
  }

 private:
  /// Sends a migration offer with `cause` to the next robot that is connected and not driven.
  void offer_migration_to_next_robot(TimePoint now, wire::MoveCause cause);

  endpoint::SessionTable& sessions_;
  const load::LoadController& load_;
  const endpoint::ActiveSessionCount& robot_count_;
  std::size_t worker_count_;
  endpoint::SessionTable::Cursor cursor_ = 0;
  std::uint32_t previous_robot_count_ = 0;
  TimePoint turn_time_;
  TimePoint change_time_;
  TimePoint migration_offer_time_;
};

}  // namespace mpdgram::gateway
