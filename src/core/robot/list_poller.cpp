#include "core/robot/list_poller.h"

#include <algorithm>

#include "core/membership/gateway_list_text.h"

namespace mpdgram::robot {
namespace {

using membership::QueryFrequency;

/// The pause between two urgent queries of a witness doubles from the first value to the second.
constexpr Duration kMinUrgentInterval = std::chrono::seconds{1};
constexpr Duration kMaxUrgentInterval = std::chrono::seconds{60};
/// Leaves the time to ask all gateways, and to fetch a list, within 5 minutes.
constexpr Duration kListCheckInterval = std::chrono::seconds{280};

}  // namespace

ListPoller::ListPoller(TimePoint now, const RobotCoreConfig& config, const LocalPaths& paths,
                       RandomSource& random)
    : config_(config), paths_(paths), random_(random) {
  if (config.membership) {
    check_time_ = now + kListCheckInterval / 2 + random.draw_duration(kListCheckInterval / 2);
  }
}

void ListPoller::set_targets(TimePoint now, std::span<const Target> targets) {
  const std::uint64_t revision = config_.membership->get_query_revision();
  const bool is_new_revision = std::exchange(query_revision_, revision) != revision;
  const std::vector<Schedule> previous_schedules = std::exchange(schedules_, {});
  std::optional<TimePoint> start_time;
  for (const Target& target : targets) {
    const auto previous = std::ranges::find(
        previous_schedules, target.peer, [](const Schedule& entry) { return entry.target.peer; });
    Schedule& schedule =
        schedules_.emplace_back(previous != previous_schedules.end() ? *previous : Schedule{});
    schedule.target = target;
    if (target.witness.frequency != QueryFrequency::urgent) {
      schedule.urgent_time = kNever;
    } else if (is_new_revision || schedule.urgent_time == kNever) {
      if (!start_time) {  // The whole fleet receives a list at once.
        start_time = now + random_.draw_duration(membership::kQueryInterval);
      }
      schedule.urgent_time = std::min(schedule.urgent_time, *start_time);
      schedule.urgent_interval = kMinUrgentInterval;
    }
  }
  update_timeout();
}

bool ListPoller::handle_packet(TimePoint now, const ReceivedPacket& packet,
                               const wire::PacketView& view) {
  const auto entry = std::ranges::find_if(queries_, [&](const auto& element) {
    return element.second.attempt.get_request_id() == view.header.connection_id;
  });
  if (entry == queries_.end()) {
    return false;
  }
  const auto reply = entry->second.attempt.handle_packet(packet, view);
  if (const auto* rejection = std::get_if<handshake::Rejection>(&reply)) {
    Query query = std::move(queries_.extract(entry).mapped());
    if (rejection->code == handshake::RejectionCode::list_query) {
      handle_answer(now, std::move(query), *rejection);
    } else {
      handle_missing_answer(now, query.gateway);
    }
    update_timeout();
  }
  return true;
}

void ListPoller::handle_timeout(TimePoint now) {
  if (now < timeout_) {
    return;
  }
  if (now >= check_time_) {
    check_time_ = now + kListCheckInterval;
    for (Schedule& schedule : schedules_) {
      if (schedule.target.witness.frequency != QueryFrequency::never) {
        schedule.periodic_time = now;
      }
    }
  }
  for (auto entry = queries_.begin(); entry != queries_.end();) {
    if (Query& query = entry->second;
        query.attempt.get_round_count() < membership::kQueryRoundCount) {
      query.attempt.start_round(paths_);
      ++entry;
    } else {
      handle_missing_answer(now, query.gateway);
      entry = queries_.erase(entry);
    }
  }
  start_due_queries(now);
  round_time_ = now + membership::kQueryInterval;
  update_timeout();
}

std::optional<Transmit> ListPoller::poll_transmit(TimePoint now, std::span<std::byte> buffer) {
  for (auto& [peer, query] : queries_) {
    if (auto transmit = query.attempt.poll_transmit(now, buffer)) {
      return transmit;
    }
  }
  return std::nullopt;
}

/// The witness that has waited longest comes first, so that no series of lists starves one.
void ListPoller::start_due_queries(TimePoint now) {
  const auto get_due_time = [&](const Schedule& schedule) {
    return queries_.contains(schedule.target.peer) ? kNever : schedule.get_due_time();
  };
  for (std::size_t count = 0; count < schedules_.size(); count += membership::kMaxPassLength) {
    Schedule& schedule = *std::ranges::min_element(schedules_, {}, get_due_time);
    if (now < get_due_time(schedule)) {
      return;
    }
    schedule.needs_confirmation = std::exchange(schedule.periodic_time, kNever) != kNever &&
                                  !answered_peers_.contains(schedule.target.peer);
    if (schedule.urgent_time != kNever) {
      schedule.urgent_time = now + schedule.urgent_interval;
      schedule.urgent_interval = std::min(2 * schedule.urgent_interval, kMaxUrgentInterval);
    }
    start_query(schedule.target.peer, schedule.target.witness.gateway, std::nullopt);
  }
}

void ListPoller::start_query(PeerId peer, const GatewayAddress& gateway,
                             std::optional<Download> download) {
  const std::size_t part_number =
      download ? download->text.size() / handshake::kListPartSize + 1 : 0;
  HandshakeAttempt attempt{crypto::KeyPair{config_.private_key},
                           Peer{gateway.address, gateway.public_key},
                           config_.get_cipher(),
                           {.peer = peer, .epoch = handshake::kListQueryEpoch},
                           random_,
                           {.list_part_number = static_cast<std::uint32_t>(part_number),
                            .confirms_list_answer = answered_peers_.erase(peer) != 0}};
  attempt.start_round(paths_);
  queries_.emplace(peer, Query{gateway, std::move(attempt), std::move(download)});
}

void ListPoller::handle_answer(TimePoint now, Query query, const handshake::Rejection& answer) {
  membership::Membership& membership = *config_.membership;
  const PeerId peer = query.attempt.get_gateway();
  answered_peers_.insert(peer);
  for (Schedule& schedule : schedules_) {
    if (schedule.target.peer == peer && std::exchange(schedule.needs_confirmation, false)) {
      schedule.periodic_time = now;
    }
  }
  if (!query.download || query.download->list_id != answer.list_id ||
      !membership.needs_list(answer.list_id)) {
    membership.handle_answer(now, query.gateway, answer.list_id);
    if (!query.download && membership.needs_list(answer.list_id)) {
      start_query(peer, query.gateway, Download{answer.list_id});
    }
    return;
  }
  const auto part = query.attempt.open_list_part(answer.list_part);
  std::string& text = query.download->text;
  if (!part || text.size() > connection::kMaxGatewayListTextSize) {
    return;
  }
  text += *part;
  if (part->size() == handshake::kListPartSize) {
    start_query(peer, query.gateway, std::move(query.download));
    return;
  }
  // The gateway may have restarted between two parts, with its lines in another order.
  const auto list = membership::parse_gateway_list(text, {});
  if (list && membership::compute_list_id(*list) == answer.list_id) {
    membership.handle_list(now, query.gateway, text);
  }
}

void ListPoller::handle_missing_answer(TimePoint now, const GatewayAddress& gateway) {
  config_.membership->handle_unanswered_query(gateway);
  // A coverage gap must not cost a whole kListCheckInterval.
  for (Schedule& schedule : schedules_) {
    if (schedule.target.witness.gateway == gateway &&
        config_.membership->get_membership_state(gateway) == MembershipState::member) {
      schedule.periodic_time = now + kMaxUrgentInterval;
    }
  }
}

void ListPoller::update_timeout() {
  TimePoint due_time = queries_.empty() ? check_time_ : round_time_;
  for (const Schedule& schedule : schedules_) {
    due_time = std::min(due_time, schedule.get_due_time());
  }
  timeout_ = std::max(due_time, round_time_);
}

}  // namespace mpdgram::robot
