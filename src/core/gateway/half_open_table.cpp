#include "core/gateway/half_open_table.h"

#include <utility>

namespace mpdgram::gateway {

HalfOpenHandshake& HalfOpenTable::add_handshake(TimePoint now, HalfOpenHandshake handshake) {
  const Slot slot{handshake.setup.config.transfer.peer, handshake.freshness};
  clear_slot(slot);
  const auto entry = handshakes_.insert(handshakes_.end(), std::move(handshake));
  entry->expiry_time = now + kLifetime;
  by_slot_.emplace(slot, entry);
  by_request_id_.emplace(entry->request_id, &*entry);
  by_connection_id_.emplace(entry->setup.config.transfer.connection_id, &*entry);
  return *entry;
}

void HalfOpenTable::confirm_handshake(HalfOpenHandshake& handshake) {
  by_connection_id_.erase(handshake.setup.config.transfer.connection_id);
  handshake.setup.secret = {};
  handshake.is_confirmed = true;
  clear_slot({handshake.setup.config.transfer.peer,
              handshake.freshness == Freshness::fresh ? Freshness::overtaken : Freshness::fresh});
}

void HalfOpenTable::remove_handshakes(PeerId robot) {
  clear_slot({robot, Freshness::fresh});
  clear_slot({robot, Freshness::overtaken});
}

void HalfOpenTable::clear_slot(Slot slot) {
  if (const auto node = by_slot_.extract(slot)) {
    by_request_id_.erase(node.mapped()->request_id);
    by_connection_id_.erase(node.mapped()->setup.config.transfer.connection_id);
    handshakes_.erase(node.mapped());
  }
}

void HalfOpenTable::remove_expired_handshakes(TimePoint now) {
  while (!handshakes_.empty() && handshakes_.front().expiry_time <= now) {
    clear_slot({handshakes_.front().setup.config.transfer.peer, handshakes_.front().freshness});
  }
}

HalfOpenHandshake* HalfOpenTable::find_by_request_id(ConnectionId request_id) const {
  return find_in_index(by_request_id_, request_id);
}

HalfOpenHandshake* HalfOpenTable::find_by_connection_id(ConnectionId connection_id) const {
  return find_in_index(by_connection_id_, connection_id);
}

bool HalfOpenTable::has_unconfirmed_handshake(PeerId robot) const {
  return std::ranges::any_of(std::array{Freshness::fresh, Freshness::overtaken},
                             [&](Freshness freshness) {
                               const auto entry = by_slot_.find(Slot{robot, freshness});
                               return entry != by_slot_.end() && !entry->second->is_confirmed;
                             });
}

TimePoint HalfOpenTable::get_next_expiry_time() const {
  return handshakes_.empty() ? kNever : handshakes_.front().expiry_time;
}

HalfOpenHandshake* HalfOpenTable::find_in_index(const Index& index, ConnectionId id) {
  const auto entry = index.find(id);
  return entry != index.end() ? entry->second : nullptr;
}

}  // namespace mpdgram::gateway
