#include "core/endpoint/session_table.h"

#include <boost/container/static_vector.hpp>

#include "base/datagram_counters.h"
#include "base/prefetch.h"

namespace mpdgram::endpoint {
namespace {

/// The inputs of a session lead to at most one check for incidents in this time. A path that fails
/// is probed more often than this, so the check needs no timer.
constexpr Duration kIncidentCheckInterval = std::chrono::milliseconds{100};
/// While all its paths answer, the check reads the rest of a session's state only this often.
constexpr Duration kHealthyCheckInterval = std::chrono::seconds{1};

[[gnu::noinline]] bool is_control_packet(const wire::PacketView& view) {
  if (view.header.type != wire::PacketType::data) {
    return true;
  }
  wire::TransferOptions options;
  wire::OptionReader reader{view.options};
  while (const auto option = reader.read_option()) {
    wire::decode_transfer_option(static_cast<std::uint8_t>(option->type), option->body, options);
  }
  return options.datagram && options.datagram->priority == Priority::high;
}

}  // namespace

Session& SessionTable::create_session(TimePoint now, SessionSetup setup) {
  if (!setup.is_operator) {
    const std::string robot_name = setup.config.transfer.is_robot ? "" : setup.peer_name;
    auto& meter = usage_meters_[robot_name];
    if (!meter) {
      meter = std::make_shared<connection::UsageMeter>(robot_name);
    }
    setup.config.usage_meter = meter;
  }
  auto& entry = entries_[setup.config.transfer.connection_id];
  entry = std::make_unique<Entry>(now, setup, context_, random_);
  get_cache_slot(entry->session.get_id()) = {entry->session.get_id(), entry.get()};
  return entry->session;
}

void SessionTable::commit_session(TimePoint now, ConnectionId id) {
  // Commits are periodic while any session is live.
  context_.log.schedule_commit(now + LogBatcher::kCommitInterval);
  Entry& entry = *entries_.at(id);
  entry.timer = timers_.add_timer(&entry);
  entry.position = ++latest_position_;
  live_entries_.emplace(entry.position, &entry);
  schedule_entry(now, entry);
}

void SessionTable::discard_session(ConnectionId id) { erase_entry(id); }

[[gnu::noinline]] void SessionTable::erase_entry(ConnectionId id) {
  get_cache_slot(id) = {id, nullptr};
  prefetched_entry_ = nullptr;
  entries_.erase(id);
}

void SessionTable::modify_sessions(TimePoint now, absl::FunctionRef<void(Session&)> operation) {
  const auto modify_entry = [&](Entry& entry) {
    operation(entry.session);
    schedule_entry(now, entry);
  };
  for (Cursor cursor = 0; !visit_entries(cursor, kSliceSize, modify_entry);) {
  }
}

void SessionTable::modify_in_slices(TimePoint now, SessionOperation operation) {
  visit_in_slices(now, [this, operation = std::move(operation)](TimePoint time, Session& session) {
    operation(time, session);
    schedule_entry(time, *entries_.at(session.get_id()));
  });
}

void SessionTable::visit_in_slices(TimePoint now, SessionOperation operation) {
  latest_input_time_ = now;
  // A sweep must not overtake an earlier one.
  if (Sweep sweep{std::move(operation)}; !sweeps_.empty() || !advance_sweep(now, sweep)) {
    sweeps_.push_back(std::move(sweep));
  }
}

bool SessionTable::advance_sweep(TimePoint now, Sweep& sweep) {
  return visit_entries(sweep.cursor, kSliceSize,
                       [&](Entry& entry) { sweep.operation(now, entry.session); });
}

bool SessionTable::visit_slice(Cursor& cursor,
                               absl::FunctionRef<void(Session&, PeerLoad&)> operation,
                               std::size_t count) {
  return visit_entries(cursor, count, [&](Entry& entry) { operation(entry.session, entry.load); });
}

bool SessionTable::visit_entries(Cursor& cursor, std::size_t count,
                                 absl::FunctionRef<void(Entry&)> operation) {
  boost::container::static_vector<Entry*, kSliceSize> slice;
  auto next = live_entries_.lower_bound(cursor);
  for (; next != live_entries_.end() && slice.size() < std::min(count, kSliceSize); ++next) {
    slice.push_back(next->second);
    prefetch_members<&Entry::position, &Entry::load>(*next->second);
  }
  cursor = next == live_entries_.end() ? 0 : next->first;
  for (Entry* entry : slice) {
    operation(*entry);
  }
  return cursor == 0;
}

void SessionTable::abort_session(TimePoint now, ConnectionId id, ResetReason reason) {
  modify_session(now, id, [&](Session& session) { session.get_connection().abort(now, reason); });
}

[[gnu::flatten]] const Session* SessionTable::handle_packet(TimePoint now,
                                                            const ReceivedPacket& packet,
                                                            const wire::PacketView& view) {
  Entry* const found_entry = find_entry(view.header.connection_id);
  if (found_entry == nullptr) {
    return nullptr;
  }
  Entry& entry = *found_entry;
  connection::Connection& connection = entry.session.get_connection();
  PeerLoad& load = entry.load;
  if (std::exchange(load.update_number, load_update_number_) != load_update_number_) {
    update_load_(entry.session, load);
  }
  const RateLimit limit = load.packet_limit;
  const bool has_token = load.packet_limiter.has_token(now, limit);
  const bool is_excess = !has_token && live_entries_.size() > 1;
  if (is_excess &&
      !(load.control_limiter.has_token(now, PeerLoad::kControlLimit) && is_control_packet(view))) {
    ++context_.totals.datagrams.dropped[static_cast<std::size_t>(DropReason::rate_limited)];
    return &entry.session;
  }
  if (entry.session.is_stateless_reset(view)) [[unlikely]] {
    entry.session.get_duplicate_detector().handle_reset(
        now, connection.has_answered_from(view.header.destination_port, packet.route.remote));
    schedule_entry(now, entry);
    return &entry.session;
  }
  if (!connection.handle_packet(now, packet, view)) {
    // Forged and replayed packets are not charged, or anybody could use up a peer's rate.
    if (has_token) {
      load.packet_limiter.charge_tokens(now, limit, 1);
    } else if (is_excess) {
      load.control_limiter.take_token(now, PeerLoad::kControlLimit);
    }
    if (view.header.type == wire::PacketType::data) {
      ++load.datagrams.count;
      load.weight = connection.get_transfer().get_weight();
      load.is_low_latency = connection.get_transfer().get_profile() == Profile::low_latency;
      load.high_priority_datagrams.count += load.is_limited && is_control_packet(view) ? 1 : 0;
      ++datagram_count_;
    }
  }
  schedule_transfer(now, entry);
  return &entry.session;
}

Importance SessionTable::get_importance(std::span<const std::byte> packet) const {
  const auto view = wire::parse_packet(packet);
  const Session* session = view ? find_session(view->header.connection_id) : nullptr;
  if (session == nullptr) {
    return Importance::ordinary;
  }
  if (session->is_driven()) {
    return Importance::driven;
  }
  return is_control_packet(*view) ? Importance::control : Importance::ordinary;
}

[[gnu::flatten]] void SessionTable::prefetch_state(std::span<const std::byte> packet) {
  if (prefetched_entry_ != nullptr) {
    prefetched_entry_->session.get_connection().prefetch_linked_state(prefetched_packet_);
  }
  prefetched_packet_ = wire::peek_address(packet);
  prefetched_entry_ = find_entry(prefetched_packet_.connection_id);
  if (const Entry* entry = prefetched_entry_) {
    entry->prefetch_state(prefetched_packet_.type == wire::PacketType::data);
  }
}

void SessionTable::list_readable_peers(std::vector<PeerId>& peers) const {
  peers.clear();
  for (auto entry = receive_queue_.begin();
       entry != receive_queue_.end() && peers.size() < kSliceSize; ++entry) {
    peers.push_back(entry->session.get_peer());
  }
}

void SessionTable::prefetch_session(ConnectionId id) const {
  if (const Entry* entry = find_entry(id)) {
    prefetch_members<&Entry::position, &Entry::session>(*entry);
    entry->session.get_connection().prefetch_send_state();
  }
}

void SessionTable::handle_timeout(TimePoint now) {
  for (bool is_first = true; timers_.get_first_time() <= now; is_first = false) {
    Entry& entry = *timers_.get_first_value();
    connection::Connection& connection = entry.session.get_connection();
    if (is_first) {
      entry.prefetch_state(false);
    }
    set_timer(entry, kNever);
    connection.get_transfer().prefetch_paths();
    if (timers_.get_first_time() <= now) {
      timers_.get_first_value()->prefetch_state(false);
    }
    connection.handle_timeout(now);
    schedule_transfer(now, entry);
  }
  for (auto sweep = sweeps_.begin(); sweep != sweeps_.end();) {
    sweep = advance_sweep(now, *sweep) ? sweeps_.erase(sweep) : std::next(sweep);
  }
}

[[gnu::flatten]] std::optional<Transmit> SessionTable::poll_transmit(TimePoint now,
                                                                     std::span<std::byte> buffer) {
  while (!transmit_queue_.empty()) {
    Entry& entry = transmit_queue_.front();
    transmit_queue_.pop_front();
    connection::Connection& connection = entry.session.get_connection();
    if (connection.may_transmit(now)) {
      if (auto transmit = connection.poll_transmit(now, buffer)) {
        transmit_queue_.push_back(entry);
        return transmit;
      }
    }
    finish_polling(now, entry);
  }
  return std::nullopt;
}

void SessionTable::finish_polling(TimePoint now, Entry& entry) {
  const connection::Connection& connection = entry.session.get_connection();
  const bool is_live = entry.position != 0;
  if (is_live && connection.get_reset_reason() && !entry.session.is_flushing_receiver()) {
    schedule_entry(now, entry);
  } else if (!is_live && connection.is_closed() && !entry.session.has_unsettled_datagrams()) {
    timers_.remove_timer(entry.timer);
    erase_entry(entry.session.get_id());
  } else {
    set_timer(entry, entry.session.get_next_timeout());
  }
}

template <typename Read>
std::invoke_result_t<Read, Session&> SessionTable::read_next_session(TimePoint now,
                                                                     std::size_t turn_size,
                                                                     Read read) {
  for (std::size_t turn_count = receive_queue_.size(); turn_count > 0; --turn_count) {
    Entry& entry = receive_queue_.front();
    auto datagram = read(entry.session);
    const bool is_readable = entry.session.is_readable();
    if (!datagram || ++turn_datagram_count_ >= turn_size || !is_readable) {
      receive_queue_.pop_front();
      turn_datagram_count_ = 0;
    }
    if (!is_readable && now < entry.expiry_time && now < entry.incident_check_time &&
        entry.session.is_idle_after_read(now)) {
      latest_input_time_ = now;
    } else {
      schedule_transfer(now, entry);
    }
    if (datagram) {
      return datagram;
    }
  }
  return std::nullopt;
}

[[gnu::flatten]] std::optional<Datagram> SessionTable::receive(TimePoint now) {
  return read_next_session(now, 1, [&](Session& session) { return session.receive(now); });
}

[[gnu::flatten]] std::optional<TakenDatagram> SessionTable::take_datagram(TimePoint now) {
  return read_next_session(now, kForwardingTurnSize,
                           [&](Session& session) { return session.take_datagram(now); });
}

bool SessionTable::settle_datagram(const DeliveryId& id, Disposition disposition) {
  Entry& entry = *find_entry(id.connection_id);
  entry.session.settle_datagram(latest_input_time_, id, disposition);
  const bool is_complete = entry.position == 0 ? !entry.session.has_unsettled_datagrams()
                                               : entry.session.has_peer_left();
  if (is_complete) {
    schedule_entry(latest_input_time_, entry);
  }
  return is_complete;
}

bool SessionTable::release_datagram(const DeliveryId& id, ReadResult result) {
  // A connection can end while a second reader still has a settled datagram.
  Entry* const entry = find_entry(id.connection_id);
  if (entry == nullptr) {
    return false;
  }
  entry->session.release_datagram(latest_input_time_, id, result);
  if (entry->position == 0 || !entry->session.has_peer_left()) {
    return false;
  }
  schedule_entry(latest_input_time_, *entry);
  return true;
}

void SessionTable::check_incidents(TimePoint now, Entry& entry) {
  Session& session = entry.session;
  if (std::exchange(entry.incident_check_time, now + kIncidentCheckInterval) == TimePoint::min()) {
    newest_connections_[session.get_peer()] = newest_connections_[std::nullopt] = session.get_id();
  }
  session.get_connection().take_ended_outages([&](const std::string& name, TimePoint start_time) {
    entry.incidents.record_ended_outage(now, name, start_time);
    entry.healthy_check_time = now;
  });
  const std::size_t responsive_count = session.get_connection().count_responsive_paths(now);
  if (now < entry.healthy_check_time && responsive_count == entry.path_count &&
      session.is_reachable()) {
    return;
  }
  session.fill_health(now, health_);
  if (list_unconnected_paths_) {
    list_unconnected_paths_(health_.paths);
    unconnected_incidents_.reset();
    unconnected_check_time_ = now + kIncidentCheckInterval;
  }
  if (session.is_robot()) {
    report_health(now, entry);
  }
  entry.incidents.check_state(now, health_);
  entry.path_count = health_.paths.size();
  const bool is_healthy = responsive_count == entry.path_count && session.is_reachable();
  entry.healthy_check_time = is_healthy ? now + kHealthyCheckInterval : now;
}

void SessionTable::report_health(TimePoint now, Entry& entry) {
  connection::Connection& connection = entry.session.get_connection();
  connection::Transfer& transfer = connection.get_transfer();
  if (const auto report =
          entry.health_reports.poll_report(now, health_, transfer.get_receiver().get_gap_count(),
                                           transfer.get_peer_limit().has_value())) {
    connection.send_message(now, *report);
  }
}

void SessionTable::check_unconnected_paths(TimePoint now) {
  if (now < unconnected_check_time_) {
    return;
  }
  unconnected_check_time_ = now + kIncidentCheckInterval;
  if (!list_unconnected_paths_ || find_session(newest_connections_[std::nullopt]) != nullptr) {
    return;
  }
  if (!unconnected_incidents_) {
    unconnected_incidents_.emplace(ConnectionId{}, context_.log);
  }
  ConnectionStatistics state;
  list_unconnected_paths_(state.paths);
  unconnected_incidents_->check_state(now, state);
}

ConnectionId SessionTable::find_logged_connection(TimePoint now, std::optional<PeerId> peer) {
  const ConnectionId id = newest_connections_[peer];
  const auto& closed = context_.log.get_pending_batch(now).closed;
  const bool is_logged = find_session(id) != nullptr ||
                         std::ranges::count(closed, id, &ConnectionClosedRecord::connection_id) > 0;
  return is_logged ? id : ConnectionId{};
}

std::optional<ConnectionStatistics> SessionTable::sample_statistics(TimePoint now,
                                                                    ConnectionId id) {
  Entry* entry = find_live_entry(id);
  if (entry == nullptr) {
    return std::nullopt;
  }
  ConnectionStatistics statistics = entry->session.get_statistics(now);
  record_sample(*entry, statistics.datagrams);
  return statistics;
}

void SessionTable::record_sample(Entry& entry, const DatagramCounters& counters) {
  DatagramCounters increase = counters;
  subtract_counters(increase, std::exchange(entry.sampled_counters, counters));
  add_counters(sampled_counters_, increase);
  if (!entry.session.is_operator()) {
    add_counters(robot_totals_.local, increase);
    const DatagramCounters report = to_counters(entry.session.get_connection().get_health_report());
    increase = report;
    subtract_counters(increase, std::exchange(entry.sampled_report, report));
    add_counters(robot_totals_.reported, increase);
  }
}

std::optional<LinkUsage> SessionTable::sample_link_usage(TimePoint now, const LinkUsage* previous) {
  const auto next =
      previous == nullptr ? usage_meters_.begin() : usage_meters_.upper_bound(previous->robot_name);
  return next == usage_meters_.end() ? std::nullopt
                                     : std::optional{next->second->sample_usage(now)};
}

void SessionTable::collect_statistics(TimePoint now, Statistics& statistics) const {
  for (const auto& [position, entry] : live_entries_) {
    ConnectionStatistics connection = entry->session.get_statistics(now);
    add_counters(statistics.datagrams, connection.datagrams);
    if (entry->session.get_state() > SessionState::standby) {
      statistics.connections.push_back(std::move(connection));
    }
  }
}

[[gnu::noinline]] SessionTable::Entry* SessionTable::load_entry(ConnectionId id) const {
  const auto iterator = entries_.find(id);
  Entry* const entry = iterator != entries_.end() ? iterator->second.get() : nullptr;
  get_cache_slot(id) = {id, entry};
  return entry;
}

[[gnu::noinline]] void SessionTable::schedule_entry(TimePoint now, Entry& entry) {
  entry.session.update_state(now);
  queue_entry(now, entry);
}

[[gnu::flatten]] void SessionTable::schedule_transfer(TimePoint now, Entry& entry) {
  entry.session.update_after_transfer(now);
  queue_entry(now, entry);
}

void SessionTable::queue_entry(TimePoint now, Entry& entry) {
  latest_input_time_ = now;
  if (!entry.transmit_hook.is_linked()) {
    transmit_queue_.push_back(entry);
  }
  const bool is_readable = entry.session.is_readable();
  if (is_readable && !entry.receive_hook.is_linked()) {
    receive_queue_.push_back(entry);
  } else if (!is_readable && entry.receive_hook.is_linked()) {
    receive_queue_.erase(receive_queue_.iterator_to(entry));
  }
  if (entry.session.get_state() != SessionState::connected || now >= entry.incident_check_time) {
    record_session_state(now, entry);
  }
}

[[gnu::noinline]] void SessionTable::record_session_state(TimePoint now, Entry& entry) {
  const SessionState state = entry.session.get_state();
  if (state == SessionState::connected) {
    check_incidents(now, entry);
  } else if (state == SessionState::finished && entry.position != 0) {
    live_entries_.erase(std::exchange(entry.position, 0));
    entry.session.fill_health(now, health_);
    record_sample(entry, health_.datagrams);
    subtract_counters(sampled_counters_, entry.sampled_counters);
  }
}

void SessionTable::set_timer(Entry& entry, TimePoint expiry_time) {
  if (std::exchange(entry.expiry_time, expiry_time) != expiry_time) {
    timers_.set_expiry_time(entry.timer, expiry_time);
  }
}

}  // namespace mpdgram::endpoint
