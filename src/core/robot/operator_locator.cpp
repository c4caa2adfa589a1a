#include "core/robot/operator_locator.h"

#include <algorithm>
#include <utility>

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// An operator contacts a restarted gateway within 1 s.
constexpr Duration kAbsenceTimeout = 1500ms;
/// A robot that has lost its operator queries many gateways per round, at first at the operator's
/// rate of requests. Any other robot queries a few, to cover the zones within an operator's
/// timeout.
constexpr std::size_t kMaxRoundSize = 32;
constexpr std::size_t kMaxIdleRoundSize = 3;
constexpr std::size_t kIdleRoundsPerCycle = 6;
constexpr std::size_t kFastRoundCount = 10;
constexpr Duration kFastRoundInterval = 100ms;
constexpr Duration kRoundInterval = 500ms;
/// By then, the other gateways have forgotten the search that has caused a move.
constexpr Duration kFirstIdleRoundDelay = 1s;
/// The time for a handshake with a gateway that has answered, and for its report.
constexpr Duration kResponderTimeout = 1500ms;
/// After an outage of its own links, an operator's last searching request arrives up to this long
/// before its next ordinary one.
constexpr Duration kMinEvidenceAge = 120ms;
/// A status and the next request cross both legs, each after up to one tick.
constexpr Duration kOutageRecoveryTime = 500ms;

OperatorPresence get_presence(const endpoint::Session& standby) {
  return standby.get_connection().get_operator_notice().presence;
}

}  // namespace

OperatorLocator::OperatorLocator(const PublicKey& robot_key, std::uint64_t instance,
                                 const GatewayTable& gateways, const LocalPaths& paths,
                                 RandomSource& random)
    : gateways_(gateways), paths_(paths), pinger_(robot_key, paths, random) {
  pinger_.use_operator_queries(robot_key, instance);
}

void OperatorLocator::set_contact(TimePoint now, OperatorContact contact) {
  contact_ = contact;
  restart_queries(now);
}

void OperatorLocator::restart_queries(TimePoint now) {
  pinger_.clear();
  responder_.reset();
  evidence_time_ = kNever;
  round_count_ = 0;
  query_time_ = kNever;
  if (current_id_ && contact_ == OperatorContact::lost) {
    query_time_ = now;
  } else if (current_id_ && contact_ == OperatorContact::none) {
    query_time_ = now + kFirstIdleRoundDelay;
  }
}

void OperatorLocator::observe_sessions(TimePoint now, const endpoint::Session* current,
                                       const endpoint::Session* standby) {
  const auto id = current != nullptr ? std::optional{current->get_id()} : std::nullopt;
  if (std::exchange(current_id_, id) != id) {
    outage_time_ = kDistantPast;
    restart_queries(now);
  }
  const bool is_absent =
      standby != nullptr && standby->get_connection().is_established() && is_missing_at(*standby);
  replacement_time_ = is_absent ? std::min(replacement_time_, now + kAbsenceTimeout) : kNever;
  is_searching_at_standby_ =
      standby != nullptr && get_presence(*standby) == OperatorPresence::searching;
  if (is_searching_at_standby_ && needs_standby()) {
    evidence_time_ = std::min(evidence_time_, now);
  } else if (!responder_) {
    evidence_time_ = kNever;
  }
}

std::optional<PeerId> OperatorLocator::handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                     const wire::PacketView& view) {
  const auto answer = pinger_.handle_packet(packet, view);
  if (!answer) {
    return std::nullopt;
  }
  pinger_.clear();
  responder_ = answer->gateway;
  evidence_time_ = std::min(evidence_time_, now);
  query_time_ = now + kResponderTimeout;
  return is_searching_at_standby_ ? std::nullopt : responder_;
}

void OperatorLocator::handle_timeout(TimePoint now, const endpoint::Session& current) {
  if (now < query_time_) {
    return;
  }
  const bool is_lost = contact_ == OperatorContact::lost;
  const bool is_fast = is_lost && ++round_count_ <= kFastRoundCount;
  query_time_ = now + (is_fast ? kFastRoundInterval : kRoundInterval);
  if (!is_fast) {
    pinger_.clear();
  }
  std::vector<PeerId> targets = list_targets(current.get_peer());
  std::erase(targets, std::exchange(responder_, std::nullopt));  // It may reject the robot.
  const auto path_id = current.get_connection().find_fastest_path(now);
  if (path_id && (is_lost || !paths_.at(*path_id).is_metered)) {
    pinger_.queue_pings(targets, 0, path_id);
  }
}

/// The zones take turns, and so do the gateways of a zone.
std::vector<PeerId> OperatorLocator::list_targets(PeerId current_gateway) {
  std::vector<std::vector<PeerId>> zones = gateways_.list_surveyed_zones();
  for (std::vector<PeerId>& zone : zones) {
    std::erase(zone, current_gateway);
  }
  std::erase(zones, std::vector<PeerId>{});
  std::vector<PeerId> targets;
  const std::size_t count =
      contact_ == OperatorContact::lost
          ? kMaxRoundSize
          : std::min(1 + zones.size() / kIdleRoundsPerCycle, kMaxIdleRoundSize);
  for (std::size_t step = 0; step < count && !zones.empty(); ++step) {
    const std::size_t index = next_target_index_++;
    const std::vector<PeerId>& zone = zones[index % zones.size()];
    if (const PeerId gateway = zone[index / zones.size() % zone.size()];
        std::ranges::count(targets, gateway) == 0) {
      targets.push_back(gateway);
    }
  }
  return targets;
}

bool OperatorLocator::is_missing_at(const endpoint::Session& standby) const {
  return contact_ >= OperatorContact::established &&
         get_presence(standby) == OperatorPresence::absent;
}

TimePoint OperatorLocator::get_move_time(const endpoint::Session& standby) const {
  return evidence_time_ != kNever && get_presence(standby) == OperatorPresence::searching
             ? std::max(evidence_time_ + kMinEvidenceAge, outage_time_ + kOutageRecoveryTime)
             : kNever;
}

}  // namespace mpdgram::robot
