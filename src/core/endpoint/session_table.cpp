#include "core/endpoint/session_table.h"

#include "base/prefetch.h"

namespace mpdgram::endpoint {

Session& SessionTable::create_session(TimePoint now, const SessionSetup& setup) {
  auto& entry = entries_[setup.config.transfer.connection_id];
  entry = std::make_unique<Entry>(now, setup, context_, random_);
  return entry->session;
}

void SessionTable::commit_session(TimePoint now, const SessionSetup& setup) {
  const path::TransferConfig& config = setup.config.transfer;
  context_.log.get_pending_batch(now).opened.push_back(
      {config.connection_id, config.epoch, setup.robot_key, setup.gateway_key, setup.peer_name});
  Entry& entry = *entries_.at(config.connection_id);
  entry.timer = timers_.push({kNever, &entry});
  live_entries_.push_back(entry);
  schedule_entry(now, entry);
}

void SessionTable::discard_session(ConnectionId id) { entries_.erase(id); }

const Session* SessionTable::find_session(ConnectionId id) const {
  const Entry* entry = find_live_entry(id);
  return entry != nullptr ? &entry->session : nullptr;
}

void SessionTable::abort_session(TimePoint now, ConnectionId id, ResetReason reason) {
  modify_session(now, id, [&](Session& session) { session.get_connection().abort(now, reason); });
}

const Session* SessionTable::handle_packet(TimePoint now, const ReceivedPacket& packet,
                                           const wire::PacketView& view) {
  const auto iterator = entries_.find(view.header.connection_id);
  if (iterator == entries_.end()) {
    return nullptr;
  }
  Entry& entry = *iterator->second;
  connection::Connection& connection = entry.session.get_connection();
  PeerLoad& load = entry.load;
  if (live_entries_.size() > 1 && !load.packet_limiter.has_token(now, load.packet_limit)) {
    ++context_.totals.datagrams.dropped[static_cast<std::size_t>(DropReason::rate_limited)];
    return &entry.session;
  }
  if (entry.session.is_stateless_reset(view)) {
    connection.abort(now, ResetReason::peer_restarted);
  } else if (!connection.handle_packet(now, packet, view)) {
    // Forged and replayed packets are not charged, or anybody could use up a peer's rate.
    load.packet_limiter.take_token(now, load.packet_limit);
    load.datagram_count += view.header.type == wire::PacketType::data ? 1 : 0;
  }
  schedule_entry(now, entry);
  return &entry.session;
}

bool SessionTable::is_drop_eligible(std::span<const std::byte> packet) const {
  const auto view = wire::parse_packet(packet);
  const Session* session = view ? find_session(view->header.connection_id) : nullptr;
  if (session == nullptr) {
    return true;
  }
  wire::TransferOptions options;
  wire::OptionReader reader{view->options};
  while (const auto option = reader.read_option()) {
    wire::decode_transfer_option(static_cast<std::uint8_t>(option->type), option->body, options);
  }
  return options.datagram && options.datagram->priority != Priority::high && !session->is_driven();
}

void SessionTable::prefetch_state(const wire::PacketHeader& header) {
  if (const auto next = entries_.find(header.connection_id); next != entries_.end()) {
    const Entry& entry = *next->second;
    prefetch_range(&entry, &entry.session.get_connection());
    entry.session.get_connection().prefetch_own_state(header);
  }
  if (const Entry* entry = find_live_entry(prefetched_header_.connection_id)) {
    prefetch_object(*entry->timer);
    entry->session.get_connection().prefetch_linked_state(prefetched_header_);
  }
  prefetched_header_ = header;
}

void SessionTable::handle_timeout(TimePoint now) {
  while (!timers_.empty() && timers_.top().expiry_time <= now) {
    Entry& entry = *timers_.top().entry;
    prefetch_object(entry);
    set_timer(entry, kNever);
    entry.session.get_connection().get_transfer().prefetch_linked_state(/*is_for_data=*/false);
    entry.session.get_connection().handle_timeout(now);
    schedule_entry(now, entry);
  }
}

std::optional<Transmit> SessionTable::poll_transmit(TimePoint now, std::span<std::byte> buffer) {
  while (!transmit_queue_.empty()) {
    Entry& entry = transmit_queue_.front();
    transmit_queue_.pop_front();
    connection::Connection& connection = entry.session.get_connection();
    if (auto transmit = connection.poll_transmit(now, buffer)) {
      transmit_queue_.push_back(entry);
      return transmit;
    }
    const bool is_live = entry.live_hook.is_linked();
    if (is_live && connection.get_reset_reason()) {
      schedule_entry(now, entry);
    } else if (!is_live && connection.is_closed() && !entry.session.has_unsettled_datagrams()) {
      timers_.erase(entry.timer);
      entries_.erase(entry.session.get_id());
    } else {
      set_timer(entry, entry.session.get_next_timeout());
    }
  }
  return std::nullopt;
}

template <typename Read>
std::invoke_result_t<Read, Session&> SessionTable::read_next_session(TimePoint now,
                                                                     std::size_t turn_size,
                                                                     Read read) {
  for (std::size_t turn_count = receive_queue_.size(); turn_count > 0; --turn_count) {
    Entry& entry = receive_queue_.front();
    auto datagram = read(entry.session);
    if (!datagram || ++turn_datagram_count_ >= turn_size || !entry.session.is_readable()) {
      receive_queue_.pop_front();
      turn_datagram_count_ = 0;
    }
    schedule_entry(now, entry);
    if (datagram) {
      return datagram;
    }
  }
  return std::nullopt;
}

std::optional<Datagram> SessionTable::receive(TimePoint now) {
  return read_next_session(now, 1,
                           [&](Session& session) { return session.get_connection().receive(now); });
}

std::optional<TakenDatagram> SessionTable::take_datagram(TimePoint now) {
  return read_next_session(now, kForwardingTurnSize,
                           [&](Session& session) { return session.take_datagram(now); });
}

bool SessionTable::settle_datagram(const DeliveryId& id, Disposition disposition) {
  Entry& entry = *entries_.at(id.connection_id);
  entry.session.settle_datagram(id.sequence, disposition);
  const bool is_complete = !entry.live_hook.is_linked() && !entry.session.has_unsettled_datagrams();
  if (is_complete) {
    schedule_entry(latest_input_time_, entry);
  }
  return is_complete;
}

TimePoint SessionTable::get_next_timeout() const {
  if (!transmit_queue_.empty()) {
    return latest_input_time_;
  }
  return timers_.empty() ? kNever : timers_.top().expiry_time;
}

void SessionTable::collect_log_records(LogBatch& batch) {
  for (Entry& entry : live_entries_) {
    entry.session.get_connection().get_transfer().collect_log_records(batch);
  }
}

void SessionTable::collect_statistics(TimePoint now, Statistics& statistics) const {
  for (const Entry& entry : live_entries_) {
    ConnectionStatistics connection = entry.session.get_statistics(now);
    add_counters(connection.datagrams, statistics.datagrams);
    if (entry.session.get_state() > SessionState::standby) {
      statistics.connections.push_back(std::move(connection));
    }
  }
}

SessionTable::Entry* SessionTable::find_live_entry(ConnectionId id) const {
  const auto iterator = entries_.find(id);
  const bool is_live = iterator != entries_.end() && iterator->second->live_hook.is_linked();
  return is_live ? iterator->second.get() : nullptr;
}

void SessionTable::schedule_entry(TimePoint now, Entry& entry) {
  latest_input_time_ = now;
  entry.session.update_state(now);
  if (!entry.transmit_hook.is_linked()) {
    transmit_queue_.push_back(entry);
  }
  const bool is_readable = entry.session.is_readable();
  if (is_readable && !entry.receive_hook.is_linked()) {
    receive_queue_.push_back(entry);
  } else if (!is_readable && entry.receive_hook.is_linked()) {
    receive_queue_.erase(receive_queue_.iterator_to(entry));
  }
  if (entry.session.get_state() == SessionState::finished && entry.live_hook.is_linked()) {
    live_entries_.erase(live_entries_.iterator_to(entry));
  }
}

void SessionTable::set_timer(Entry& entry, TimePoint expiry_time) {
  if ((*entry.timer).expiry_time != expiry_time) {
    timers_.update(entry.timer, {expiry_time, &entry});
  }
}

}  // namespace mpdgram::endpoint
