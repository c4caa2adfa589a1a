#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>

#include "core/connection/connection_state.h"
#include "core/connection/path_manager.h"

namespace mpdgram::connection {

/// A connection ends when it has received no authentic packet for this long: 3 s of outage, plus
/// the keepalive interval before the outage and a probe or a join after it.
inline constexpr Duration kConnectionTimeout = std::chrono::milliseconds{4200};
/// A connection also ends when its Transfer has received no packet for this long, because only
/// those packets reveal the loss of the peer's last datagrams. The margin over kConnectionTimeout
/// lets a join that ends an outage complete.
inline constexpr Duration kTransferTimeout = std::chrono::milliseconds{4800};

struct InboundPacket;

struct RttRange {
  Duration min{};
  Duration max{};
};

/// When something last happened on each of a robot's paths.
using PathTimes = std::map<PathId, TimePoint>;

/// One end of an MP-DCCP connection, from the Response of its first subflow on. It authenticates
/// and seals packets, manages the subflows, and passes datagrams and feedback to its Transfer.
///
/// After any input, call poll_transmit until it returns nothing, check get_reset_reason, and arm a
/// timer for get_next_timeout. Of the events, it emits only PathTable.
class Connection {
 public:
  /// `context` and `random` must outlive the connection. On a robot, call set_path next for every
  /// usable path, including that of the first subflow.
  Connection(TimePoint now, const ConnectionConfig& config, const crypto::ConnectionSecret& secret,
             const FirstSubflow& first, path::EndpointContext& context, RandomSource& random);

  /// Handles `packet`, which `view` was parsed from. Returns why it was dropped, if it was; the
  /// connection's statistics count that.
  std::optional<DropReason> handle_packet(TimePoint now, const ReceivedPacket& packet,
                                          const wire::PacketView& view);
  /// Handles `report`, whose packet has `header`.
  void handle_packet_too_big(TimePoint now, const PacketTooBig& report,
                             const wire::PacketHeader& header);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    if (state_.reset_reason) [[unlikely]] {
      return is_closed() ? kNever : control_deadline_;
    }
    return std::min(std::min(control_timeout_, get_liveness_deadline()),
                    state_.transfer.get_next_timeout());
  }
  /// Returns false after an input that the control plane has handled, until its output is polled.
  [[nodiscard]] bool is_control_plane_idle(TimePoint now) const {
    return !has_control_output_ && now < control_deadline_ && !state_.reset_reason;
  }
  /// Returns false only if poll_transmit would have no effect.
  [[nodiscard]] bool may_transmit(TimePoint now) const {
    return !is_control_plane_idle(now) || now >= get_liveness_deadline() ||
           state_.transfer.may_transmit(now);
  }
  /// Writes the next packet to `buffer`, which has at least kMaxPacketSize bytes.
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);

  /// Like the Transfer's functions, but they first check the connection timeout, so that a process
  /// that resumes from a pause neither sends nor delivers on a connection that has ended.
  [[nodiscard]] std::optional<RefusalReason> send_batch(TimePoint now, SendId first_send_id,
                                                        Batch batch, const SendOptions& options);
  [[nodiscard]] std::optional<Datagram> receive(TimePoint now) {
    // After the peer's abort, the session decides whether the buffered datagrams are delivered.
    if (!check_reachability(now) && !state_.is_aborted_by_peer) {
      return std::nullopt;
    }
    return state_.transfer.receive(now);
  }
  [[nodiscard]] const wire::Capabilities& get_peer_capabilities() const {
    return state_.config.peer_capabilities;
  }
  [[nodiscard]] Transfer& get_transfer() { return state_.transfer; }
  [[nodiscard]] const Transfer& get_transfer() const { return state_.transfer; }

  /// Robot only: adds a local path or updates it.
  void set_path(TimePoint now, const PathDescription& description);
  /// Robot only: lets the first subflow carry datagrams before the gateway has answered its Ack,
  /// which saves a round trip. Call it after set_path, with the timestamp of the Response.
  void start_sending_early(TimePoint now, wire::Timestamp response_time);
  /// Robot only: until is_established, sends that Ack and a probe again. If either is lost, the
  /// gateway delivers none of the early datagrams.
  void repeat_opening_ack(TimePoint now);
  /// Robot only: removes a path whose link is down. Nothing more is sent on it.
  void remove_path(TimePoint now, PathId path_id);
  /// Gateway only: replaces the advertised addresses. Their ports are ignored.
  void advertise_addresses(TimePoint now, std::span<const SocketAddress> addresses);
  /// Repeats `message` until the peer confirms it or a message with the same subject follows.
  void send_message(TimePoint now, const ControlMessage& message);
  /// See GatewayListExchange. A gateway offers its list; the other calls are a robot's.
  void offer_gateway_list(const wire::GatewayListId& list_id);
  void announce_gateway_list(TimePoint now, const wire::GatewayListId& list_id);
  [[nodiscard]] std::optional<wire::GatewayListId> poll_offered_gateway_list() {
    return state_.gateway_list.poll_offer();
  }
  [[nodiscard]] const GatewayListExchange& get_gateway_list_exchange() const {
    return state_.gateway_list;
  }
  /// These settings apply at both ends.
  void set_profile(TimePoint now, Profile profile);
  void set_weight(TimePoint now, std::uint8_t weight);
  [[nodiscard]] std::uint8_t get_weight() const { return state_.settings.get_weight(); }
  /// Tells the gateway how much of each lifetime the datagrams need beyond it, if that has changed.
  void announce_relay_delay(TimePoint now, Duration delay);
  /// Emits the current PathTable, and from now on every change.
  void enable_path_events();

  /// Ends the connection with a close handshake, which takes at most kCloseTimeout. The peer
  /// reports the same `reason`, except that `closed` becomes `closed_by_peer`.
  void close(TimePoint now, ResetReason reason);
  /// Like close, but with one Reset on each subflow and without waiting for an answer.
  void abort(TimePoint now, ResetReason reason);

  /// Returns true once a subflow has opened, which proves that the peer has the keys.
  [[nodiscard]] bool is_established() const { return state_.paths.has_opened(); }
  /// Returns the gateway's latest request since clear_move_request.
  [[nodiscard]] const std::optional<wire::MoveRequest>& get_move_request() const {
    return state_.move_request;
  }
  void clear_move_request() { state_.move_request.reset(); }
  [[nodiscard]] wire::MoveIntent get_move_intent() const { return state_.move_intent; }
  /// Gateway only: answers MoveIntent::leave with the summaries of the downlink's paths.
  void permit_departure(TimePoint now, const wire::MoveTiming& timing);
  /// Gateway only: returns true if it has so answered the latest intent.
  [[nodiscard]] bool has_permitted_departure() const { return state_.is_intent_answered; }
  /// Gateway only: sends the same message, although the peer has announced no intent.
  void send_path_summaries(TimePoint now, const wire::MoveTiming& timing);
  /// Robot only: returns the timing in that answer, once it has arrived.
  [[nodiscard]] std::optional<wire::MoveTiming> get_departure_permission() const {
    return state_.downlink_summaries ? std::optional{state_.downlink_summaries->timing}
                                     : std::nullopt;
  }
  /// Robot only: tells the gateway of `intent`, and forgets the answer to an earlier one.
  void announce_intent(TimePoint now, wire::MoveIntent intent);
  /// Robot only: has both ends start from what `previous` knows of each path.
  void inherit_paths(TimePoint now, const Connection& previous);
  [[nodiscard]] wire::ServiceNotice get_service_notice() const { return state_.service_notice; }
  [[nodiscard]] const wire::HealthReport& get_health_report() const { return state_.health_report; }
  /// Calls `operation(path_name, start_time)` for each path whose incoming packets have resumed
  /// after an outage since the previous call.
  void take_ended_outages(auto operation) {
    for (MultipathSubflow* path : state_.paths.list_paths()) {
      if (path->outage_start_time != kNever) {
        operation(path->name, std::exchange(path->outage_start_time, kNever));
      }
    }
  }
  [[nodiscard]] wire::OperatorNotice get_operator_notice() const { return state_.operator_notice; }
  [[nodiscard]] std::optional<wire::ReaderNotice> poll_reader_notice() {
    return std::exchange(state_.reader_notice, std::nullopt);
  }
  [[nodiscard]] const wire::PhaseNotice& get_peer_phase() const { return state_.peer_phase; }
  [[nodiscard]] const wire::PhaseNotice& get_peer_downlink_phase() const {
    return state_.peer_downlink_phase;
  }
  /// Returns the range of the open subflows' smoothed round-trip times, or zeros without any.
  [[nodiscard]] RttRange get_rtt_range() const;
  /// Robot only: returns the responsive path with the shortest round trip, if there is one.
  [[nodiscard]] std::optional<PathId> find_fastest_path(TimePoint now) const;
  [[nodiscard]] std::size_t count_responsive_paths(TimePoint now) const;
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  /// Robot only: returns that time for each path with an open subflow.
  [[nodiscard]] PathTimes list_receive_times() const;
  /// Returns when the peer last answered, in the sense of Transfer::get_unanswered_since. That
  /// includes its replies to the packets of path management.
  [[nodiscard]] TimePoint get_last_answer_time() const {
    return state_.is_robot()
               ? std::max(last_control_reply_time_, state_.transfer.get_acknowledgement_time())
               : last_receive_time_;
  }
  /// Robot only: returns the gateway's address on `path_id`, if the subflow works in both
  /// directions.
  [[nodiscard]] std::optional<SocketAddress> find_responsive_address(TimePoint now,
                                                                     PathId path_id) const;
  /// Returns true if the gateway has answered the handshake of `subflow_id` at `address`.
  [[nodiscard]] bool has_answered_from(std::uint16_t subflow_id,
                                       const SocketAddress& address) const;
  [[nodiscard]] bool has_throttled_path() const {
    return path_manager_ && path_manager_->has_throttled_path();
  }
  /// Returns the paths that should try a new source port. Requires has_throttled_path.
  [[nodiscard]] std::vector<PathId> take_throttled_paths() {
    return path_manager_->take_throttled_paths();
  }
  /// Returns why the connection has ended, if it has. The caller then finishes the Transfer.
  [[nodiscard]] std::optional<ResetReason> get_reset_reason() const { return state_.reset_reason; }
  /// Returns true if the peer has called abort, and this end has not.
  [[nodiscard]] bool is_aborted_by_peer() const { return state_.is_aborted_by_peer; }
  /// Returns true if the connection has ended and has nothing more to send.
  [[nodiscard]] bool is_closed() const;
  [[nodiscard]] ConnectionStatistics get_statistics(TimePoint now) const;
  /// The inexpensive part of get_statistics: sets `datagrams`, and `paths` in any order and without
  /// `has_shared_bottleneck`.
  void fill_health(TimePoint now, ConnectionStatistics& statistics) const;

  /// Prefetches the members that a Data packet needs, or those for feedback in either direction.
  void prefetch_own_state(bool is_for_data) const {
    prefetch_members<&Connection::last_receive_time_, &Connection::max_offered_size_>(*this);
    state_.paths.prefetch_state();
    state_.transfer.prefetch_own_state(is_for_data);
  }
  /// Prefetches what those members point to, and so should follow once they have been loaded.
  /// Gateway only.
  void prefetch_linked_state(const wire::PacketAddress& packet) const;
  /// Prefetches the heap objects of the sending direction.
  void prefetch_send_state() const;

 private:
  [[nodiscard]] TimePoint get_liveness_deadline() const {
    return std::min(last_receive_time_ + kConnectionTimeout,
                    last_transfer_receive_time_ + kTransferTimeout);
  }
  /// Applies the two timeouts. Returns false if the connection has ended.
  bool check_reachability(TimePoint now) {
    if (now >= get_liveness_deadline() && !state_.reset_reason) [[unlikely]] {
      abort(now, ResetReason::timeout);
    }
    return !state_.reset_reason;
  }
  std::optional<DropReason> authenticate_packet(TimePoint now, const ReceivedPacket& received,
                                                const wire::PacketView& view);
  /// Returns true if the duplicate `packet` is no replay. See
  /// RouteValidator::accept_port_test_copy.
  [[nodiscard]] bool accept_copy(const ReceivedPacket& packet, const wire::PacketView& view) const;
  std::optional<DropReason> process_packet(TimePoint now, MultipathSubflow& path,
                                           const ReceivedPacket& received,
                                           const InboundPacket& packet);
  /// Handles what a packet has for path management. Returns false if the packet is invalid.
  bool process_control_options(TimePoint now, MultipathSubflow& path, const InboundPacket& packet,
                               std::optional<std::uint64_t> multipath_sequence);
  std::optional<Transmit> poll_control_plane(TimePoint now, std::span<std::byte> buffer);
  std::optional<Transmit> poll_transfer(TimePoint now, std::span<std::byte> buffer);
  void set_setting(TimePoint now, wire::SettingKind kind, std::uint8_t value);
  /// Runs path management, and makes poll_transmit look for control packets.
  void run_control_plane(TimePoint now);
  void report_path_table();

  TimePoint last_receive_time_;
  TimePoint last_transfer_receive_time_;
  TimePoint last_control_reply_time_;
  /// The per-packet functions do control-plane work only if one of these two says so.
  TimePoint control_deadline_;
  bool has_control_output_ = true;
  TimePoint control_timeout_;  ///< When a timer does that work. Not before `control_deadline_`.
  /// The largest payload that was offered since the latest run_control_plane.
  std::size_t max_offered_size_ = 0;
  ConnectionState state_;
  std::optional<PathManager> path_manager_;
  path::EndpointContext& context_;
  std::optional<PathTable> reported_table_;
  std::array<std::uint64_t, kDropReasonCount> drop_counts_{};
};

}  // namespace mpdgram::connection
