#include "core/gateway/rebalancer.h"

#include <utility>

namespace mpdgram::gateway {
namespace {

/// A gateway loses robots only while it may have more than this multiple of the mean. No move
/// reverses such a difference, so robots do not oscillate.
constexpr double kMaxImbalance = 1.22;
/// Every robot gets one migration offer in this time after the gateway's count has changed.
constexpr Duration kSweepDuration = std::chrono::seconds{6};
/// Otherwise the migration offers only look for a gateway that has returned. They are this many
/// times rarer, and at least this far apart.
constexpr int kIdleSlowdown = 3;
constexpr Duration kIdleMigrationOfferInterval = std::chrono::milliseconds{250};
constexpr Duration kSheddingSweepDuration = std::chrono::seconds{3};

}  // namespace

bool Rebalancer::should_accept(const handshake::MigrationOffer& migration_offer) const {
  if (!load_.has_spare_capacity() || migration_offer.cause != wire::MoveCause::imbalance) {
    return load_.has_spare_capacity();
  }
  // Assumes that every gateway but the offering one has as many robots as this one.
  const double count = robot_count_.load();
  const double source_count = migration_offer.robot_count;
  const double total_count = source_count + count * (migration_offer.gateway_count - 1);
  return source_count > count + 1 &&
         source_count * migration_offer.gateway_count > kMaxImbalance * total_count;
}

void Rebalancer::handle_timeout(TimePoint now) {
  if (now < get_next_timeout()) {
    return;
  }
  const Duration turn_interval =
      (load_.should_shed_load() ? kSheddingSweepDuration : kSweepDuration) /
      static_cast<Duration::rep>(sessions_.get_live_count());
  turn_time_ = now + turn_interval;
  if (const std::uint32_t count = robot_count_.load();
      std::exchange(previous_robot_count_, count) != count) {
    change_time_ = now;
  }
  const Duration idle_interval =
      std::max(kIdleSlowdown * turn_interval,
               kIdleMigrationOfferInterval * static_cast<Duration::rep>(worker_count_));
  if (load_.should_shed_load()) {
    offer_migration_to_next_robot(now, wire::MoveCause::overload);
  } else if (previous_robot_count_ > 1 && (now - change_time_ <= kSweepDuration ||
                                           now - migration_offer_time_ >= idle_interval)) {
    migration_offer_time_ = now;
    offer_migration_to_next_robot(now, wire::MoveCause::imbalance);
  }
}

void Rebalancer::offer_migration_to_next_robot(TimePoint now, wire::MoveCause cause) {
  std::optional<ConnectionId> recipient_id;
  const auto select_recipient = [&](const endpoint::Session& session,
                                    endpoint::PeerLoad& /*load*/) {
    if (session.is_active() && !session.is_driven() && !session.is_operator()) {
      recipient_id = session.get_id();
    }
  };
  const std::size_t step_count =
      std::min(sessions_.get_live_count(), endpoint::SessionTable::kSliceSize);
  for (std::size_t step = 0; step <= step_count && !recipient_id; ++step) {
    sessions_.visit_slice(cursor_, select_recipient, 1);
  }
  sessions_.modify_session(
      now, recipient_id.value_or(ConnectionId{}), [&](endpoint::Session& session) {
        session.get_connection().send_message(now, wire::MoveRequest{cause, robot_count_.load()});
      });
}

}  // namespace mpdgram::gateway
