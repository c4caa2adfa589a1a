#include "core/gateway/rebalancer.h"

#include <utility>

namespace mpdgram::endpoint {
namespace {

/// A gateway loses robots only while it may have more than this multiple of the mean. No move
/// reverses such a difference, so robots do not oscillate.
constexpr double kMaxImbalance = 1.22;
/// Every robot is invited once in this time after the gateway's count has changed.
constexpr Duration kSweepDuration = std::chrono::seconds{6};
/// Otherwise the invitations only look for a gateway that has returned. They are this many times
/// rarer, and at least this far apart.
constexpr int kIdleSlowdown = 3;
constexpr Duration kIdleInvitationInterval = std::chrono::milliseconds{250};
constexpr Duration kSheddingSweepDuration = std::chrono::seconds{3};

}  // namespace

bool Rebalancer::should_accept(const Invitation& invitation) const {
  if (!load_.has_room() || invitation.cause == wire::MoveCause::overload) {
    return load_.has_room();
  }
  // Assumes that every gateway but the inviting one has as many robots as this one.
  const double count = robot_count_.load();
  const double source_count = invitation.robot_count;
  const double total_count = source_count + count * (invitation.gateway_count - 1);
  return source_count > count + 1 &&
         source_count * invitation.gateway_count > kMaxImbalance * total_count;
}

void Rebalancer::handle_timeout(TimePoint now) {
  if (now < get_next_timeout()) {
    return;
  }
  const Duration turn_interval = (load_.has_surplus() ? kSheddingSweepDuration : kSweepDuration) /
                                 static_cast<Duration::rep>(sessions_.get_live_count());
  turn_time_ = now + turn_interval;
  if (const std::uint32_t count = robot_count_.load();
      std::exchange(previous_robot_count_, count) != count) {
    change_time_ = now;
  }
  const Duration idle_interval =
      std::max(kIdleSlowdown * turn_interval,
               kIdleInvitationInterval * static_cast<Duration::rep>(worker_count_));
  if (load_.has_surplus()) {
    invite_next_robot(now, wire::MoveCause::overload);
  } else if (previous_robot_count_ > 1 &&
             (now - change_time_ <= kSweepDuration || now - invitation_time_ >= idle_interval)) {
    invitation_time_ = now;
    invite_next_robot(now, wire::MoveCause::imbalance);
  }
}

void Rebalancer::invite_next_robot(TimePoint now, wire::MoveCause cause) {
  for (std::size_t step = 0; step < robots_.size(); ++step) {
    const auto robot = static_cast<PeerId>(next_robot_index_++ % robots_.size());
    const Session* session = sessions_.find_session(robots_[robot].destination.connection_id);
    if (session != nullptr && session->is_resident() && !session->is_driven()) {
      sessions_.modify_session(now, session->get_id(), [&](Session& invited) {
        invited.get_connection().send_message(now, wire::MoveRequest{cause, robot_count_.load()});
      });
      return;
    }
  }
}

}  // namespace mpdgram::endpoint
