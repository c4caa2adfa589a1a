#include "daemon/ports/port_set.h"

#include "daemon/common/logging.h"
#include "daemon/ports/port_token.h"

namespace mpdgram::daemon {

Result<void> PortSet::add_port(std::unique_ptr<ApplicationPort> port) {
  return poller_.add_descriptor(port->get_descriptor(), ports_.size()).map([&] {
    ports_.push_back(std::move(port));
  });
}

void PortSet::offer_pending_input() {
  for (const auto& port : ports_) {
    port->offer_pending_input();
  }
}

ChannelSet PortSet::get_read_channels(PeerId peer) const {
  ChannelSet channels;
  for (const auto& port : ports_) {
    if (const auto port_peer = to_port_peer(*port, peer)) {
      channels |= port->get_read_channels(*port_peer);
    }
  }
  return channels;
}

std::uint64_t PortSet::get_reader_version() const {
  std::uint64_t version = 0;
  for (const auto& port : ports_) {
    version += port->get_reader_version();
  }
  return version;
}

ChannelSet PortSet::take_new_readers(PeerId peer) {
  ChannelSet channels;
  for (const auto& port : ports_) {
    channels |= port->take_new_readers(to_port_peer(peer));
  }
  return channels;
}

ChannelReadiness PortSet::check_readiness() {
  ChannelReadiness readiness;
  for (const auto& port : ports_) {
    port->add_readiness(readiness);
  }
  return readiness;
}

void PortSet::prefetch_peers(std::span<const PeerId> peers) const {
  for (const auto& port : ports_) {
    port->prefetch_peers(peers);
  }
}

void PortSet::write_delivery(Delivery delivery, std::string_view peer_name, bool is_relayed) {
  const PeerId peer = delivery.peer;
  bool has_port = false;
  for (const auto& port : ports_) {
    const auto port_peer = to_port_peer(*port, peer);
    if (!port_peer) {
      continue;
    }
    delivery.peer = *port_peer;
    if (port->get_read_channels(delivery.peer)[delivery.channel]) {
      port->write_delivery(delivery, peer_name);
      has_port = true;
    } else {
      port->skip_delivery(delivery);
    }
  }
  if (!has_port) {
    if (mode_ == Peers::many) {  // An unread command is a miss, but an unwatched camera is not.
      delivery.receipt.mark_unread();
    }
    if (is_relayed) {
      ++get_counters(to_port_peer(peer)).relayed;
      return;
    }
    get_counters(to_port_peer(peer)).count_drops(ChannelDropReason::unconfigured_channel);
    log_message(LogLevel::warning, "{}: dropped a datagram, because channel {} is not configured",
                peer_name, delivery.channel);
  }
}

void PortSet::handle_event(Event event, std::string_view peer_name) {
  const PeerId peer = event.peer;
  if (peer == selected_peer_ && std::holds_alternative<Connected>(event.detail)) {
    selected_epoch_ = event.epoch;
  } else if (peer == selected_peer_ && event.epoch == selected_epoch_ &&
             std::holds_alternative<Reset>(event.detail)) {
    selected_epoch_ = 0;
  }
  // The outcomes of a port's datagrams can follow the end of their peer's selection.
  const bool is_outcome = std::holds_alternative<OutcomeReport>(event.detail);
  for (const auto& port : ports_) {
    if (const auto port_peer = to_port_peer(*port, peer); port_peer || is_outcome) {
      event.peer = port_peer.value_or(kOnlyPeer);
      port->handle_event(event, peer_name);
    }
  }
}

void PortSet::select_peer(PeerId peer, Epoch epoch, std::string_view peer_name, bool is_reachable) {
  if (mode_ != Peers::selected || std::exchange(selected_peer_, peer) == peer) {
    return;
  }
  for (const auto& port : ports_) {
    if (!port->names_peers() && selected_epoch_ != 0) {
      port->handle_event({kOnlyPeer, selected_epoch_, Reset{ResetReason::closed}}, selected_name_);
    }
    if (!port->names_peers() && epoch != 0) {
      port->handle_event({kOnlyPeer, epoch, Connected{}}, peer_name);
      if (!is_reachable) {
        port->handle_event({kOnlyPeer, epoch, Reachability{false}}, peer_name);
      }
    }
  }
  selected_epoch_ = epoch;
  selected_name_ = peer_name;
}

SendId PortSet::record_transmission(SendToken token, const DatagramPosition& position,
                                    SendId send_id) {
  for (const auto& port : ports_) {
    port->record_transmission(token, position);
  }
  return make_logged_send_id(token, send_id);
}

void PortSet::withdraw_confirmed_copies(const std::set<PeerId>& peers) {
  for (const auto& port : ports_) {
    port->withdraw_confirmed_copies(peers);
  }
}

void PortSet::flush() {
  for (const auto& port : ports_) {
    port->flush();
  }
}

void PortSet::list_deferred_writes(TimePoint now, std::vector<DeferredWrite*>& writes) {
  for (const auto& port : ports_) {
    port->list_deferred_writes(now, writes);
  }
}

ChannelCounters PortSet::remove_peer(PeerId peer) {
  for (const auto& port : ports_) {
    port->remove_peer(peer);
  }
  const ChannelCounters counters = copy_counters(peer);
  peers_.erase(peer);
  return counters;
}

SendResult PortSet::reject_without_lease(PeerId peer, Batch batch) {
  get_counters(to_port_peer(peer)).count_drops(ChannelDropReason::not_lease_holder, batch.size());
  return tl::unexpected{Refusal{.reason = RefusalReason::not_lease_holder}};
}

ChannelCounters PortSet::copy_counters(PeerId peer) const {
  const auto entry = peers_.find(peer);
  return entry == peers_.end() ? ChannelCounters{} : entry->second.counters;
}

std::vector<ClientSnapshot> PortSet::list_clients() const {
  std::vector<ClientSnapshot> clients;
  for (const auto& port : ports_) {
    port->append_clients(clients);
  }
  return clients;
}

SendResult PortSet::send_batch(PeerId peer, Batch batch, const SendOptions& options) {
  SendResult result = sender_.send_batch(peer, batch, options);
  if (result) {
    const bool is_selection = mode_ == Peers::selected && peer == kOnlyPeer;
    PeerTotals& totals = peers_[is_selection ? selected_peer_ : peer];
    for (const Payload& payload : batch) {
      totals.sent_byte_count += payload.size();
    }
  }
  return result;
}

std::uint64_t PortSet::get_sent_byte_count(PeerId peer) const {
  const auto entry = peers_.find(peer);
  return entry == peers_.end() ? 0 : entry->second.sent_byte_count;
}

}  // namespace mpdgram::daemon
