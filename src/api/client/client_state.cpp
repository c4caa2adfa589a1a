#include "api/client/client_state.h"

#include <algorithm>

#include "runtime/io/clock.h"

namespace mpdgram::api {

PeerId ClientState::add_peer(const Peer& identity, bool is_gateway) {
  const auto [first, last] = peer_ids_.equal_range(identity.name);
  const auto match = std::find_if(
      first, last, [&](const auto& entry) { return *get_peer(entry.second) == identity; });
  if (match != last) {
    return match->second;
  }
  // A robot announces an empty identity until its first connection, which then supplies it.
  if (is_gateway && !gateways_.empty()) {
    const PeerId latest = *gateways_.rbegin();
    Peer& latest_identity = peers_[static_cast<std::size_t>(latest)];
    if (latest_identity.name.empty()) {
      latest_identity = identity;
      peer_ids_.emplace(identity.name, latest);
    }
    if (identity.name.empty() || identity == latest_identity) {
      return latest;
    }
  }
  const auto peer = static_cast<PeerId>(peers_.size());
  peers_.push_back(identity);
  peer_ids_.emplace(identity.name, peer);
  if (is_gateway) {
    gateways_.insert(peer);
  }
  return peer;
}

void ClientState::add_datagram(PeerId peer, const ipc::DatagramOffer& offer,
                               const std::shared_ptr<ipc::ClaimTable>& claims) {
  QueuedDatagram datagram{.offer = offer, .claims = claims};
  if (!free_payloads_.empty()) {
    datagram.payload = std::move(free_payloads_.back());
    free_payloads_.pop_back();
  }
  datagram.payload.assign(offer.payload.begin(), offer.payload.end());
  datagram.offer.payload = datagram.payload;
  datagram.offer.source.peer = peer;
  datagrams_.push_back(std::move(datagram));
  ++added_datagram_count_;
  advance_position({peer, offer.source.epoch}, offer.source.sequence + 1);
}

void ClientState::advance_position(ConnectionKey connection, SequenceNumber end) {
  SequenceNumber& position = positions_[connection];
  position = std::max(position, end);
}

void ClientState::add_initial_gap(PeerId peer, Epoch epoch, const Gap& gap) {
  const SequenceNumber start = std::max(gap.first_sequence, positions_[{peer, epoch}]);
  const SequenceNumber end = gap.first_sequence + gap.count;
  advance_position({peer, epoch}, end);
  if (!is_opening_ && start < end) {
    add_event({peer, epoch, Gap{start, end - start}});
  }
}

void ClientState::add_event(Event event) {
  apply_event(event);
  if (is_own_lease_change(event)) {
    lease_change_positions_.push_back(added_datagram_count_);
  }
  if (std::holds_alternative<Reset>(event.detail) && !follows_datagrams(event)) {
    release_lease_changes();  // No event follows a connection's Reset.
  }
  if (follows_datagrams(event) && !(datagrams_.empty() && deferred_events_.empty())) {
    deferred_events_.push_back({std::move(event), added_datagram_count_});
  } else if (std::holds_alternative<Connected>(event.detail) &&
             blocked_peers_.erase(event.peer) + blocked_peers_.erase(kDefaultPeer) > 0) {
    events_.push_back({event.peer, event.epoch, Connected{}});
    events_.push_back({event.peer, event.epoch, Writable{}});
  } else {
    events_.push_back(std::move(event));
  }
}

// A datagram does not name its operator, so on a robot only the order tells whose command it is.
bool ClientState::is_own_lease_change(const Event& event) const {
  return std::holds_alternative<LeaseChange>(event.detail) && is_gateway(event.peer);
}

bool ClientState::follows_datagrams(const Event& event) const {
  const auto* const reset = std::get_if<Reset>(&event.detail);
  return reset != nullptr ? reset->is_planned_move : is_own_lease_change(event);
}

void ClientState::release_lease_changes() {
  for (std::size_t count = deferred_events_.size(); count > 0; --count) {
    DeferredEvent deferred = deferred_events_.pop_front();
    if (std::holds_alternative<LeaseChange>(deferred.event.detail)) {
      events_.push_back(std::move(deferred.event));
    } else {
      deferred_events_.push_back(std::move(deferred));
    }
  }
}

void ClientState::count_refusals(RefusalReason reason, std::uint64_t count) {
  totals_.datagrams.refused.at(static_cast<std::size_t>(reason)) += count;
}

void ClientState::apply_event(const Event& event) {
  const std::pair key{event.peer, event.epoch};
  DatagramCounters& counters = totals_.datagrams;
  if (std::holds_alternative<Connected>(event.detail)) {
    connections_[key] = {.peer = event.peer, .epoch = event.epoch};
    ++totals_.connections_established;
    if (const Peer* const identity = get_peer(event.peer)) {
      connected_peer_ids_[identity->name] = event.peer;
    }
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    connections_.erase(key);
    if (reset->reason != ResetReason::daemon_lost) {
      positions_.erase(key);
    }
    unpolled_resets_.insert(key);
    ++totals_.resets.at(static_cast<std::size_t>(reset->reason));
  } else if (const auto* reachability = std::get_if<Reachability>(&event.detail)) {
    if (const auto connection = connections_.find(key); connection != connections_.end()) {
      connection->second.is_reachable = reachability->is_reachable;
    }
  } else if (const auto* gap = std::get_if<Gap>(&event.detail)) {
    counters.missed += gap->count;
    advance_position(key, gap->first_sequence + gap->count);
  } else if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    if (report->outcome == Outcome::refused) {
      count_refusals(report->refusal_reason, report->count);
      return;
    }
    counters.sent += report->count;
    std::uint64_t& unconfirmed_count = report->is_forwarded ? counters.forwarded : counters.unknown;
    (report->outcome == Outcome::delivered ? counters.acknowledged : unconfirmed_count) +=
        report->count;
  }
}

void ClientState::discard_expired_datagrams(TimePoint now) {
  while (!datagrams_.empty() && now > datagrams_.front().offer.deadline) {
    discard_datagram(datagrams_.front());
    datagrams_.pop_front();
  }
}

void ClientState::reset_connections(ResetReason reason) {
  if (!connections_.empty()) {
    absl::erase_if(positions_,
                   [&](const auto& entry) { return !connections_.contains(entry.first); });
  }
  while (!connections_.empty()) {
    const auto [peer, epoch] = connections_.begin()->first;
    add_event({peer, epoch, Reset{reason}});
  }
}

std::optional<Datagram> ClientState::receive_datagram() {
  while (!datagrams_.empty()) {
    if (passed_lease_change_count_ < lease_change_positions_.size() &&
        lease_change_positions_[passed_lease_change_count_] + datagrams_.size() <=
            added_datagram_count_) {
      ++passed_lease_change_count_;
      return std::nullopt;
    }
    QueuedDatagram datagram = datagrams_.pop_front();
    const ipc::DatagramOffer& offer = datagram.offer;
    const TimePoint now = io::read_host_time();
    if (now <= offer.deadline && datagram.claims && datagram.claims->take_claim(offer.claim)) {
      free_payloads_.push_back(std::exchange(received_payload_, std::move(datagram.payload)));
      ++totals_.datagrams.delivered;
      return Datagram{.peer = offer.source.peer,
                      .epoch = offer.source.epoch,
                      .sequence = offer.source.sequence,
                      .channel = offer.source.channel,
                      .age_bound = now - offer.capture_time,
                      .remaining_lifetime = offer.deadline - now,
                      .payload = received_payload_,
                      .priority = offer.source.position.priority,
                      .starts_batch = offer.source.position.starts_batch,
                      .ends_batch = offer.source.position.ends_batch};
    }
    discard_datagram(datagram);
  }
  return std::nullopt;
}

void ClientState::discard_datagram(QueuedDatagram& datagram) {
  if (datagram.claims == nullptr) {
    return;
  }
  std::exchange(datagram.claims, nullptr)->release_claim(datagram.offer.claim);
  free_payloads_.push_back(std::move(datagram.payload));
  const ipc::DatagramSource& source = datagram.offer.source;
  // No event follows a connection's Reset.
  if (const ConnectionKey key{source.peer, source.epoch};
      connections_.contains(key) || unpolled_resets_.contains(key)) {
    ++totals_.datagrams.dropped[static_cast<std::size_t>(DropReason::expired)];
    ++totals_.datagrams.missed;
    pending_gaps_[key].add_gap({source.sequence, 1});
  }
}

void ClientState::discard_datagrams(ConnectionKey connection) {
  for (std::size_t index = 0; index < datagrams_.size(); ++index) {
    const ipc::DatagramSource& source = datagrams_[index].offer.source;
    if (ConnectionKey{source.peer, source.epoch} == connection) {
      discard_datagram(datagrams_[index]);
    }
  }
}

std::optional<Event> ClientState::poll_event() {
  while (!deferred_events_.empty() &&
         deferred_events_.front().datagram_count + datagrams_.size() <= added_datagram_count_) {
    events_.push_back(deferred_events_.pop_front().event);
  }
  // A pending gap waits for the queued events, because one may be its connection's Connected.
  if (events_.empty()) {
    return pending_gaps_.empty() ? std::nullopt : std::optional{pop_gap(pending_gaps_.begin())};
  }
  if (const Event& next = events_.front(); std::holds_alternative<Reset>(next.detail)) {
    const ConnectionKey key{next.peer, next.epoch};
    if (!pending_gaps_.contains(key)) {
      discard_datagrams(key);
    }
    if (const auto pending = pending_gaps_.find(key); pending != pending_gaps_.end()) {
      return pop_gap(pending);
    }
    unpolled_resets_.erase(unpolled_resets_.find(key));
  } else if (const auto* access = std::get_if<AccessChange>(&next.detail);
             access != nullptr && access->lease == AccessState::active) {
    driven_robot_ = next.peer;
  } else if (is_own_lease_change(next) && !lease_change_positions_.empty()) {
    lease_change_positions_.pop_front();
    passed_lease_change_count_ -= std::min<std::size_t>(passed_lease_change_count_, 1);
  }
  return events_.pop_front();
}

Event ClientState::pop_gap(std::map<ConnectionKey, GapAccumulator>::iterator pending) {
  Event event{pending->first.first, pending->first.second,
              pending->second.pop_gap().value_or(Gap{})};
  if (pending->second.empty()) {
    pending_gaps_.erase(pending);
  }
  return event;
}

const Peer* ClientState::get_peer(PeerId peer) const {
  const auto index = static_cast<std::size_t>(peer);
  return index < peers_.size() ? &peers_[index] : nullptr;
}

std::optional<PeerId> ClientState::find_peer(std::string_view name) const {
  if (const auto entry = connected_peer_ids_.find(name); entry != connected_peer_ids_.end()) {
    return entry->second;
  }
  const auto [first, last] = peer_ids_.equal_range(name);
  return first == last ? std::nullopt : std::optional{std::prev(last)->second};
}

Statistics ClientState::get_statistics() const {
  Statistics statistics = totals_;
  for (const auto& [key, connection] : connections_) {
    statistics.connections.push_back(connection);
  }
  return statistics;
}

}  // namespace mpdgram::api
