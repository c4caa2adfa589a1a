// The control plane of Connection. The per-packet functions are in connection_packets.cpp.

#include "core/connection/connection.h"

#include <algorithm>

#include "core/connection/control_sender.h"
#include "core/connection/path_inheritance.h"
#include "core/connection/subflow_handshake.h"
#include "core/connection/termination.h"

namespace mpdgram::connection {
namespace {

/// The period of the checks that have no timer of their own: join and subflow timeouts, a
/// suspected MTU decrease, and packets that wait for a responsive subflow.
constexpr Duration kMaintenanceInterval = std::chrono::milliseconds{200};
/// Its limit on a gateway with many connections, for one that sends nothing.
constexpr Duration kMaxQuietMaintenanceInterval = std::chrono::seconds{1};
/// An idle operator's keepalive arrives within this time, and saves that timer's wake-up.
constexpr Duration kOperatorMaintenanceSlack = std::chrono::milliseconds{1500};
/// Longer than the robot's attempt to join, after which a subflow in RESPOND cannot open.
constexpr Duration kRespondTimeout = std::chrono::seconds{5};

void remove_finished_paths(TimePoint now, ConnectionState& state) {
  for (const MultipathSubflow* path : state.paths.list_paths()) {
    const subflow::State subflow_state = path->machine.get_state();
    if (path->machine.is_finished() ||
        (subflow_state != subflow::State::closed && now >= state.close_deadline) ||
        (subflow_state == subflow::State::respond &&
         now - path->last_receive_time >= kRespondTimeout)) {
      state.paths.remove_path(now, path->identity.get_slot());
    }
  }
}

/// Adds the robot's `report` of the uplink to the gateway's `statistics` of the downlink.
void add_uplink_fault(const wire::HealthReport& report, PathStatistics& statistics) {
  const auto fault =
      std::ranges::find(report.faults, statistics.subflow_id, &wire::UplinkFault::subflow_id);
  const PathStatus status = statistics.status;
  if (fault != report.faults.end() &&
      (status == PathStatus::active || status == PathStatus::standby ||
       status == PathStatus::suspect)) {
    statistics.status = fault->status;
    statistics.loss_ratio = std::max(statistics.loss_ratio, fault->loss_percent / 100.0);
  }
}

}  // namespace

Connection::Connection(TimePoint now, const ConnectionConfig& config,
                       const crypto::ConnectionSecret& secret, const FirstSubflow& first,
                       path::EndpointContext& context, RandomSource& random)
    : last_receive_time_(now),
      last_transfer_receive_time_(now),
      last_control_reply_time_(now),
      control_deadline_(now),
      control_timeout_(now),
      state_(now, config, secret, context, random),
      context_(context) {
  MultipathSubflow& path = adopt_first_subflow(now, state_, first);
  if (state_.is_robot()) {
    path_manager_.emplace(state_).adopt_path(now, path);
  }
}

[[gnu::noinline]] void Connection::run_control_plane(TimePoint now) {
  if (state_.reset_reason) {
    path_manager_.reset();
  }
  if (path_manager_) {
    path_manager_->update_subflows(now);
  } else {
    remove_finished_paths(now, state_);
  }
  const PathSet::List paths = state_.paths.list_paths();
  if (paths.empty() && !is_established()) {
    // No join may precede the opening of the first subflow, so the connection cannot recover.
    abort_connection(now, state_, ResetReason::timeout);
  }
  for (MultipathSubflow* path : paths) {
    if (path->is_in_service && state_.transfer.poll_mtu_black_hole(path->identity.get_slot())) {
      path->mtu.restart_search(now);
    }
    path->mtu.record_demand(now, max_offered_size_ + wire::kDataPacketOverhead);
  }
  const bool is_quiet = !path_manager_ && !state_.reset_reason && max_offered_size_ == 0 &&
                        state_.outbox.get_next_timeout() == kNever;
  max_offered_size_ = 0;
  report_path_table();
  has_control_output_ = true;
  control_deadline_ =
      now + (is_quiet ? context_.scale_period(kMaintenanceInterval, kMaxQuietMaintenanceInterval)
                      : kMaintenanceInterval);
  const bool has_slack = is_quiet && state_.config.transfer.is_relay_leg;
  control_timeout_ = control_deadline_ + (has_slack ? kOperatorMaintenanceSlack : Duration{});
}

[[gnu::noinline]] std::optional<Transmit> Connection::poll_control_plane(
    TimePoint now, std::span<std::byte> buffer) {
  if (now >= control_deadline_) {
    run_control_plane(now);
  }
  auto transmit = poll_control_packet(now, state_, buffer);
  if (!transmit) {
    has_control_output_ = false;
    control_timeout_ = std::min(
        {control_timeout_, state_.close_deadline, get_control_packet_timeout(now, state_)});
    control_deadline_ = std::min(control_deadline_, control_timeout_);
  }
  return transmit;
}

void Connection::handle_packet_too_big(TimePoint now, const PacketTooBig& report,
                                       const wire::PacketHeader& header) {
  MultipathSubflow* path =
      state_.paths.find_path(state_.is_robot() ? header.source_port : header.destination_port);
  if (path == nullptr || !path->is_in_service) {
    return;
  }
  const std::size_t size = subflow::to_packet_size(report.mtu, path->routes.get_route().remote);
  if (report.is_local) {
    path->mtu.lower_limit(now, size);
    state_.paths.update_path(now, *path);
  } else {
    path->mtu.handle_reported_limit(now, size);
  }
  has_control_output_ = true;
}

std::optional<SocketAddress> Connection::find_responsive_address(TimePoint now,
                                                                 PathId path_id) const {
  return path_manager_ ? path_manager_->find_responsive_address(now, path_id) : std::nullopt;
}

bool Connection::has_answered_from(std::uint16_t subflow_id, const SocketAddress& address) const {
  const MultipathSubflow* path = state_.paths.find_path(subflow_id);
  return path != nullptr && path->machine.get_state() != subflow::State::request &&
         path->routes.get_route().remote == address;
}

void Connection::set_path(TimePoint now, const PathDescription& description) {
  if (check_reachability(now) && path_manager_) {
    path_manager_->set_path(now, description);
    run_control_plane(now);
  }
}

void Connection::start_sending_early(TimePoint now, wire::Timestamp response_time) {
  if (MultipathSubflow* path = state_.paths.find_path(wire::kFirstSubflowId)) {
    path->may_send_early = true;
    state_.paths.update_path(now, *path);
    state_.transfer.sample_peer_clock(now, response_time);
    state_.transfer.request_probes(now);
    run_control_plane(now);
  }
}

void Connection::repeat_opening_ack(TimePoint now) {
  if (MultipathSubflow* path = state_.paths.find_path(wire::kFirstSubflowId);
      path != nullptr && !is_established()) {
    path->machine.queue_ack();
    state_.transfer.request_probes(now);
    run_control_plane(now);
  }
}

void Connection::remove_path(TimePoint now, PathId path_id) {
  if (check_reachability(now) && path_manager_) {
    path_manager_->remove_path(now, path_id);
  }
  for (MultipathSubflow* path : state_.paths.list_paths()) {
    if (path->routes.get_route().path == path_id) {
      path->machine.discard();
    }
  }
  run_control_plane(now);
}

void Connection::advertise_addresses(TimePoint now, std::span<const SocketAddress> addresses) {
  std::vector<SocketAddress> additions{addresses.begin(), addresses.end()};
  for (SocketAddress& address : additions) {
    address.port = 0;
  }
  AddressTable& table = state_.gateway_addresses;
  for (const auto& [address_id, address] : std::vector{table.get_entries()}) {
    if (std::erase(additions, address) == 0) {
      table.remove_address(address_id);
      state_.outbox.queue_message(wire::MpRemoveAddress{address_id, state_.draw_nonce()});
    }
  }
  for (const SocketAddress& address : additions) {
    const auto address_id = state_.find_free_address_id();
    if (address_id && table.add_address({*address_id, address})) {
      state_.outbox.queue_message(wire::MpAddAddress{*address_id, state_.draw_nonce(), address});
    }
  }
  run_control_plane(now);
}

void Connection::send_message(TimePoint now, const ControlMessage& message) {
  if (std::holds_alternative<wire::MoveRequest>(message)) {
    state_.transfer.expect_move(now);
  }
  state_.outbox.queue_message(message);
  run_control_plane(now);
}

void Connection::permit_departure(TimePoint now, const wire::MoveTiming& timing) {
  state_.is_intent_answered = true;
  send_path_summaries(now, timing);
}

void Connection::send_path_summaries(TimePoint now, const wire::MoveTiming& timing) {
  wire::PathSummaries summaries = summarize_paths(now, state_);
  summaries.timing = timing;
  send_message(now, summaries);
}

void Connection::announce_intent(TimePoint now, wire::MoveIntent intent) {
  state_.downlink_summaries.reset();
  send_message(now, intent);
}

void Connection::inherit_paths(TimePoint now, const Connection& previous) {
  const ConnectionState& source = previous.state_;
  connection::inherit_paths(now, state_,
                            translate_summaries(summarize_paths(now, source), source, state_));
  if (source.downlink_summaries) {
    send_message(now, translate_summaries(*source.downlink_summaries, source, state_));
  }
}

void Connection::offer_gateway_list(const wire::GatewayListId& list_id) {
  // The next maintenance sends it, which spreads a whole fleet's downloads over that interval.
  state_.gateway_list.offer_list(list_id);
}

void Connection::announce_gateway_list(TimePoint now, const wire::GatewayListId& list_id) {
  state_.gateway_list.announce_list(list_id);
  run_control_plane(now);
}

void Connection::set_profile(TimePoint now, Profile profile) {
  set_setting(now, wire::SettingKind::profile, static_cast<std::uint8_t>(profile));
}

void Connection::set_weight(TimePoint now, std::uint8_t weight) {
  set_setting(now, wire::SettingKind::weight, weight);
}

void Connection::announce_relay_delay(TimePoint now, Duration delay) {
  delay = std::min(delay, UINT8_MAX * wire::kRelayDelayUnit);
  if (std::chrono::abs(delay - state_.settings.get_relay_delay()) > wire::kRelayDelayUnit) {
    set_setting(
        now, wire::SettingKind::relay_delay,
        static_cast<std::uint8_t>((delay + wire::kRelayDelayUnit / 2) / wire::kRelayDelayUnit));
  }
}

void Connection::set_setting(TimePoint now, wire::SettingKind kind, std::uint8_t value) {
  if (check_reachability(now)) {
    state_.outbox.queue_message(state_.settings.set_value(kind, value));
    state_.apply_settings();
    run_control_plane(now);
  }
}

void Connection::close(TimePoint now, ResetReason reason) {
  close_connection(now, state_, reason);
  run_control_plane(now);
}

[[gnu::noinline]] void Connection::abort(TimePoint now, ResetReason reason) {
  abort_connection(now, state_, reason);
  run_control_plane(now);
}

[[gnu::flatten]] RttRange Connection::get_rtt_range() const {
  RttRange range{.min = Duration::max()};
  for (const auto& path : state_.transfer.get_paths()) {
    if (state_.paths.is_in_service(path->slot)) {
      const Duration rtt = path->get_liveness().get_smoothed_rtt();
      range = {std::min(range.min, rtt), std::max(range.max, rtt)};
    }
  }
  return {std::min(range.min, range.max), range.max};
}

std::optional<PathId> Connection::find_fastest_path(TimePoint now) const {
  const MultipathSubflow* fastest = nullptr;
  for (const MultipathSubflow* path : state_.paths.list_paths()) {
    if (state_.paths.is_responsive(now, *path) &&
        (fastest == nullptr || state_.paths.get_rtt(*path) < state_.paths.get_rtt(*fastest))) {
      fastest = path;
    }
  }
  return fastest != nullptr ? std::optional{fastest->routes.get_route().path} : std::nullopt;
}

PathTimes Connection::list_receive_times() const {
  PathTimes times;
  for (const MultipathSubflow* path : state_.paths.list_paths()) {
    if (path->machine.get_state() == subflow::State::open) {
      times[path->routes.get_route().path] = path->last_receive_time;
    }
  }
  return times;
}

std::size_t Connection::count_responsive_paths(TimePoint now) const {
  return std::ranges::count_if(state_.paths.list_paths(), [&](const MultipathSubflow* path) {
    return state_.paths.is_responsive(now, *path);
  });
}

bool Connection::is_closed() const {
  return state_.reset_reason &&
         std::ranges::all_of(state_.paths.list_paths(), [](const MultipathSubflow* path) {
           return path->machine.is_finished();
         });
}

void Connection::enable_path_events() {
  // No real table has subflow identifier 0, so the current one differs from this.
  reported_table_ = PathTable{.subflows = {PathTable::Subflow{}}};
  report_path_table();
}

void Connection::report_path_table() {
  if (!reported_table_ || state_.reset_reason) {
    return;
  }
  boost::container::static_vector<PathTable::Subflow, kMaxSubflows> subflows;
  for (const MultipathSubflow* path : state_.paths.list_paths()) {
    if (path->is_in_service) {
      const PathTable::Subflow entry{path->identity.get_id(), path->address_id, path->priority};
      subflows.insert(std::ranges::upper_bound(subflows, entry), entry);
    }
  }
  const auto& addresses = state_.gateway_addresses.get_entries();
  if (!std::ranges::equal(subflows, reported_table_->subflows) ||
      addresses != reported_table_->gateway_addresses) {
    reported_table_ = PathTable{{subflows.begin(), subflows.end()}, addresses};
    context_.events.push_back(
        {state_.config.transfer.peer, state_.config.transfer.epoch, *reported_table_});
  }
}

ConnectionStatistics Connection::get_statistics(TimePoint now) const {
  ConnectionStatistics statistics{.peer = state_.config.transfer.peer,
                                  .epoch = state_.config.transfer.epoch,
                                  .profile = state_.settings.get_profile(),
                                  .weight = state_.settings.get_weight()};
  statistics.gateway_list_version =
      state_.gateway_list.get_robot_list_id().value_or(wire::GatewayListId{}).version;
  statistics.has_conflicting_gateway_list =
      !state_.is_robot() && state_.gateway_list.has_conflict();
  state_.transfer.fill_statistics(now, statistics);
  fill_health(now, statistics);
  for (const MultipathSubflow* path : state_.paths.list_paths()) {
    const auto entry =
        std::ranges::find(statistics.paths, path->identity.get_id(), &PathStatistics::subflow_id);
    if (path->is_in_service && entry != statistics.paths.end()) {
      entry->has_shared_bottleneck =
          state_.transfer.has_shared_bottleneck(now, path->identity.get_slot());
    }
  }
  std::ranges::sort(statistics.paths, {}, &PathStatistics::name);
  return statistics;
}

void Connection::fill_health(TimePoint now, ConnectionStatistics& statistics) const {
  statistics.datagrams = state_.transfer.get_counters();
  statistics.paths.clear();
  for (std::size_t reason = 0; reason < kDropReasonCount; ++reason) {
    statistics.datagrams.dropped[reason] += drop_counts_[reason];
  }
  for (const MultipathSubflow* path : state_.paths.list_paths()) {
    if (path->machine.get_state() == subflow::State::respond) {
      continue;  // The gateway does not know the path's name yet.
    }
    if (path_manager_ && path_manager_->is_replacement(*path)) {
      continue;
    }
    statistics.paths.push_back({.name = path->name,
                                .subflow_id = path->identity.get_id(),
                                .remote_address = path->routes.get_route().remote,
                                .priority = path->priority,
                                .packets_sent = path->sent.packet_count,
                                .packets_received = path->received.packet_count,
                                .bytes_sent = path->sent.byte_count,
                                .bytes_received = path->received.byte_count,
                                .receive_silence = now - path->last_receive_time});
    if (path->is_in_service) {
      state_.transfer.fill_path_statistics(now, path->identity.get_slot(), statistics.paths.back());
      add_uplink_fault(state_.health_report, statistics.paths.back());
    }
  }
  if (path_manager_) {
    path_manager_->append_statistics(statistics.paths);
  }
}

}  // namespace mpdgram::connection
