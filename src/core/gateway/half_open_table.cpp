#include "core/gateway/half_open_table.h"

#include <utility>

namespace mpdgram::gateway {

HalfOpenHandshake& HalfOpenTable::add_handshake(TimePoint now, HalfOpenHandshake handshake) {
  const PeerId robot = handshake.setup.config.transfer.peer;
  const auto entry = handshakes_.insert(handshakes_.end(), std::move(handshake));
  entry->expiry_time = now + kLifetime;
  by_source_.emplace(std::pair{robot, entry->validated_host}, entry);
  by_request_id_.emplace(entry->request_id, &*entry);
  by_connection_id_.emplace(entry->setup.config.transfer.connection_id, &*entry);
  ++unconfirmed_counts_[robot];
  return *entry;
}

template <typename Predicate>
void HalfOpenTable::remove_handshakes(PeerId robot, Predicate is_obsolete) {
  auto entry = by_source_.lower_bound({robot, {}});
  while (entry != by_source_.end() && entry->first.first == robot) {
    entry = is_obsolete(*entry->second) ? remove_handshake(entry) : std::next(entry);
  }
}

void HalfOpenTable::confirm_handshake(HalfOpenHandshake& handshake) {
  remove_connection_id(handshake);
  handshake.setup.secret = {};
  handshake.is_confirmed = true;
  const path::TransferConfig& transfer = handshake.setup.config.transfer;
  remove_handshakes(transfer.peer, [&](const HalfOpenHandshake& other) {
    return &other != &handshake && other.setup.config.transfer.epoch <= transfer.epoch;
  });
}

void HalfOpenTable::remove_handshakes(PeerId robot) {
  remove_handshakes(robot, [](const HalfOpenHandshake& /*handshake*/) { return true; });
}

HalfOpenTable::SourceIndex::iterator HalfOpenTable::remove_handshake(SourceIndex::iterator entry) {
  by_request_id_.erase(entry->second->request_id);
  if (!entry->second->is_confirmed) {
    remove_connection_id(*entry->second);
  }
  handshakes_.erase(entry->second);
  return by_source_.erase(entry);
}

void HalfOpenTable::remove_connection_id(const HalfOpenHandshake& handshake) {
  const path::TransferConfig& transfer = handshake.setup.config.transfer;
  by_connection_id_.erase(transfer.connection_id);
  if (--unconfirmed_counts_[transfer.peer] == 0) {
    unconfirmed_counts_.erase(transfer.peer);
  }
}

void HalfOpenTable::remove_expired_handshakes(TimePoint now) {
  while (!handshakes_.empty() && handshakes_.front().expiry_time <= now) {
    // The entries of one source are in the order of their insertion.
    const HalfOpenHandshake& oldest = handshakes_.front();
    remove_handshake(
        by_source_.lower_bound({oldest.setup.config.transfer.peer, oldest.validated_host}));
  }
}

HalfOpenHandshake* HalfOpenTable::find_by_request_id(ConnectionId request_id) const {
  return find_in_index(by_request_id_, request_id);
}

HalfOpenHandshake* HalfOpenTable::find_by_connection_id(ConnectionId connection_id) const {
  return find_in_index(by_connection_id_, connection_id);
}

TimePoint HalfOpenTable::get_next_expiry_time() const {
  return handshakes_.empty() ? kNever : handshakes_.front().expiry_time;
}

HalfOpenHandshake* HalfOpenTable::find_in_index(const Index& index, ConnectionId id) {
  const auto entry = index.find(id);
  return entry != index.end() ? entry->second : nullptr;
}

}  // namespace mpdgram::gateway
