#pragma once

#include <memory>
#include <optional>
#include <set>

#include "base/downlink_source.h"
#include "base/software_version.h"
#include "core/connection/connection.h"
#include "core/crypto/connection_secret.h"
#include "core/endpoint/departure_gate.h"
#include "core/endpoint/duplicate_detector.h"
#include "core/endpoint/log_batcher.h"
#include "core/endpoint/phase_announcer.h"
#include "core/endpoint/read_tracker.h"
#include "core/endpoint/service_meter.h"
#include "core/endpoint/traffic_meter.h"

namespace mpdgram::endpoint {

/// Where the sessions of one endpoint put their output.
struct SessionContext {
  path::EndpointContext endpoint;
  LogBatcher log;
  /// Everything except the counters of the sessions that have not finished.
  Statistics totals;
  std::set<PeerId> waiting_peers;  ///< See api::InternalGateway::take_waiting_robots.
};

/// The result of a handshake.
struct SessionSetup {
  connection::ConnectionConfig config;
  crypto::ConnectionSecret secret;
  connection::FirstSubflow first_subflow;
  PublicKey robot_key;
  PublicKey gateway_key;
  std::string peer_name;
  SoftwareVersion peer_version{};
  /// On a robot: what a gateway that has lost the connection's state answers with.
  std::optional<crypto::Tag> reset_token;
  /// On a gateway: whether `gateway_key` is not its current key.
  bool uses_previous_key = false;
  /// On a gateway: whether the peer is an operator station, which connects to every gateway.
  bool is_operator = false;
  /// On a gateway: see handshake::RequestPayload::instance.
  std::uint64_t peer_instance = 0;
};

enum class SessionState : std::uint8_t {
  connecting,  ///< The connection cannot carry datagrams yet.
  standby,     ///< It can, but the application does not know of it until the robot activates it.
  connected,   ///< Connected was reported. The only state with sends and deliveries.
  closing,     ///< Waits for the outstanding outcomes.
  finished,    ///< Reset was reported. The connection may still have packets to send.
};

/// A connection as the application and the log see it: its Connected, Reachability and Reset
/// events, its first and last log record, and its orderly close.
class Session {
 public:
  /// A peer that leaves probes unanswered for this long, and for two round trips, is unreachable.
  static constexpr Duration kSilenceTimeout = std::chrono::milliseconds{250};

  Session(TimePoint now, const SessionSetup& setup, SessionContext& context, RandomSource& random);

  [[nodiscard]] connection::Connection& get_connection() { return connection_; }
  [[nodiscard]] const connection::Connection& get_connection() const { return connection_; }
  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] PeerId get_peer() const { return peer_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] SessionState get_state() const { return state_; }
  /// Returns true from the activation until the robot leaves or the session ends.
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] bool is_robot() const { return is_robot_; }
  [[nodiscard]] bool is_operator() const { return is_operator_; }
  /// A weight above the default marks a robot that an operator drives.
  [[nodiscard]] bool is_driven() const { return path::is_driven(connection_.get_weight()); }
  /// Returns true if the session is a standby that the peer has begun to use.
  [[nodiscard]] bool is_activated_by_peer() const {
    // A datagram implies the notice, which may have been lost.
    return state_ == SessionState::standby &&
           (connection_.get_peer_phase().phase != wire::Phase::standby ||
            connection_.get_transfer().is_readable());
  }
  /// Returns true once the peer has settled or given up every datagram from before `leave`, except
  /// on the channels of its PhaseNotice::unsettled_mask.
  [[nodiscard]] bool is_flushed() const {
    return connection_.get_peer_phase().phase == wire::Phase::flushed;
  }
  /// Gateway only: returns true once the robot has transmitted its last datagram.
  [[nodiscard]] bool has_peer_left() const {
    // The first test usually saves a cache miss.
    return !is_steady_ && connection_.get_peer_phase().phase == wire::Phase::leaving;
  }
  /// Gateway only: returns true once the last datagram of a robot that has left was taken or given
  /// up.
  [[nodiscard]] bool has_taken_last_datagram() const {
    return has_peer_left() && connection_.get_transfer().get_next_receive_sequence() >=
                                  connection_.get_peer_phase().sent_count;
  }
  /// Robot only: returns true once nothing but an operator's datagrams can still be received.
  [[nodiscard]] bool has_received_last_application_datagram() const;
  /// Robot only: returns true once the downlink has ended, and none of it waits.
  [[nodiscard]] bool has_received_last_datagram() const;
  [[nodiscard]] TimePoint get_latest_send_deadline() const { return latest_send_deadline_; }
  [[nodiscard]] bool is_reachable() const { return is_reachable_; }
  [[nodiscard]] DepartureGate& get_departure_gate() { return departure_gate_; }
  [[nodiscard]] const DepartureGate& get_departure_gate() const { return departure_gate_; }
  [[nodiscard]] bool is_readable() const {
    return (state_ == SessionState::connected || state_ == SessionState::closing) &&
           !is_delivery_paused_ && connection_.get_transfer().is_readable();
  }
  /// Returns true if the connection has ended, but the application may still read from it.
  [[nodiscard]] bool is_flushing_receiver() const {
    return state_ == SessionState::closing && connection_.is_aborted_by_peer();
  }
  /// Returns since when this end has waited for an answer from the peer, or kNever.
  [[nodiscard]] TimePoint get_silence_start() const;
  /// Returns when the peer's next answer should arrive on some path, or kNever.
  [[nodiscard]] TimePoint get_answer_due_time() const;
  [[nodiscard]] bool is_stateless_reset(const wire::PacketView& view) const;

  [[nodiscard]] std::uint64_t get_peer_instance() const { return peer_instance_; }
  [[nodiscard]] DuplicateDetector& get_duplicate_detector() { return duplicates_; }
  [[nodiscard]] const DuplicateDetector& get_duplicate_detector() const { return duplicates_; }

  [[nodiscard]] ServiceMeter& get_service_meter() { return service_meter_; }
  [[nodiscard]] const ServiceMeter& get_service_meter() const { return service_meter_; }
  [[nodiscard]] TrafficMeter& get_traffic_meter() { return traffic_meter_; }
  [[nodiscard]] const TrafficMeter& get_traffic_meter() const { return traffic_meter_; }

  [[nodiscard]] std::optional<Datagram> receive(TimePoint now);
  [[nodiscard]] std::optional<TakenDatagram> take_datagram(TimePoint now);
  /// Also possible in the state `finished`, whose last log records wait for it.
  void settle_datagram(TimePoint now, const DeliveryId& id, Disposition disposition);
  [[nodiscard]] bool has_unsettled_datagrams();
  void release_datagram(TimePoint now, const DeliveryId& id, ReadResult result) {
    reads_.record_release(now, id, result);
  }

  /// Reports what has changed. Call it after every input to the connection, and at its timeouts.
  void update_state(TimePoint now);
  /// Has the same effect, if the input was a packet, a timeout, a read or send_batch. Between
  /// moves and control messages, it reads a few members instead of the whole control plane.
  void update_after_transfer(TimePoint now);
  /// Returns true if a read at `now`, before the session's timeout, has caused no output and has
  /// not changed that timeout, so that neither update_after_transfer nor a poll need follow.
  [[nodiscard]] bool is_idle_after_read(TimePoint now) const {
    return is_steady_ && !is_robot_ && !is_operator_ && !connection_.may_transmit(now) &&
           !connection_.get_transfer().is_awaiting_datagrams();
  }
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Prefetches the members outside the connection that a datagram's arrival and delivery need.
  void prefetch_state() const {
    prefetch_members<&Session::id_, &Session::reads_>(*this);
    traffic_meter_.prefetch_state();
  }

  /// Reports Connected. The session must be a standby.
  void activate(TimePoint now);
  /// Robot only: has the gateway refuse the datagrams that could not wait for `hold`.
  void announce_downlink_hold(TimePoint now, const wire::DownlinkHold& hold) {
    phase_.announce_phase(now, wire::Phase::active, hold);
  }
  /// Admits `batch`, which has passed validate_batch, or returns why not.
  [[nodiscard]] std::optional<RefusalReason> send_batch(TimePoint now, SendId first_send_id,
                                                        Batch batch, const SendOptions& options);
  /// Notes that a move has refused a batch as would_block. The Writable event follows with
  /// emit_due_writable, at `due_time`, after 1 s, or before the Reset.
  void request_writable(TimePoint now, TimePoint due_time = kNever);
  void emit_due_writable();
  /// Robot only: tells the gateway, after the queued datagrams, that no more will follow.
  void leave() {
    is_leaving_ = true;
    departure_unknown_count_ = connection_.get_transfer().get_counters().unknown;
  }
  /// Robot only: returns true after `leave` until the gateway has named the last datagram of its
  /// downlink. Its failure until then can lose datagrams that no Gap reports.
  [[nodiscard]] bool is_move_incomplete() const { return is_leaving_ && !is_downlink_ending_; }
  /// Robot only: has the gateway refuse further datagrams, and report its last one.
  void request_downlink_end(TimePoint now) {
    downlink_phase_.announce_phase(now, wire::Phase::switching);
  }
  /// Gateway only.
  void set_downlink_source(DownlinkSource source);
  /// Gateway only.
  void set_application_channels(const ChannelSet& channels);
  /// Gateway only: causes a ReadChannels event at the robot.
  void announce_read_channels(TimePoint now, const ChannelSet& channels,
                              const ChannelSet& new_channels);
  [[nodiscard]] bool has_announced_channels(const ChannelSet& channels) const {
    return reader_notice_.number > 0 && reader_notice_.channels == channels;
  }
  /// Gateway only: sends `notice`, unless it differs only slightly from the previous one.
  void announce_operator(TimePoint now, const wire::OperatorNotice& notice);
  /// While delivery is paused, arriving datagrams stay in the receive buffer.
  void set_delivery_paused(bool is_paused) { is_delivery_paused_ = is_paused; }
  /// Probes every open path, and counts the peer as silent until it is heard, even with no path.
  void probe_peer(TimePoint now);
  /// Robot only: has both ends start from what `previous` knows of the paths and the traffic.
  void inherit_paths(TimePoint now, const Session& previous);
  /// Stops sends and deliveries, and closes once the outcomes are known or a timeout has expired.
  void close(TimePoint now, ResetReason reason);

  void count_refusals(RefusalReason reason, std::uint64_t count);
  [[nodiscard]] ConnectionStatistics get_statistics(TimePoint now) const;
  /// Like Connection::fill_health, with `is_reachable` and all refusals.
  void fill_health(TimePoint now, ConnectionStatistics& statistics) const;

 private:
  [[nodiscard]] TimePoint get_silence_deadline() const;
  /// An operator connects to every gateway, and nearly all of those connections carry nothing.
  [[nodiscard]] bool is_idle_operator(TimePoint now) const {
    return is_operator_ && now > latest_send_deadline_;
  }
  /// Returns when the close of an incomplete move gives up on a silent gateway, or kNever.
  [[nodiscard]] TimePoint get_abort_time() const;
  /// Returns true if, until the next input to the control plane, update_state can do no more than
  /// update_reachability and update_relay_state, and has no timer of its own.
  [[nodiscard]] bool compute_is_steady(TimePoint now) const;
  [[nodiscard]] TimePoint get_control_timeout() const;
  void update_connected_state(TimePoint now);
  void update_relay_state(TimePoint now);
  void update_report_probes(TimePoint now);
  void update_closing_state(TimePoint now);
  void update_reachability(TimePoint now);
  void change_reachability(TimePoint now);
  void update_phase(TimePoint now);
  void report_flush(TimePoint now);
  void update_downlink_phase(TimePoint now);
  [[nodiscard]] ChannelSet get_relay_only_channels() const;
  /// Returns the value for MoveTiming::relay_only_mask.
  [[nodiscard]] std::uint16_t get_relay_only_mask() const;
  void answer_move_intent(TimePoint now);
  void report_paths_to_operator(TimePoint now);
  void update_downlink_hold(TimePoint now);
  /// Gateway only: returns true if a batch with `options` would expire while the robot holds it.
  [[nodiscard]] bool expires_in_hold(TimePoint now, const SendOptions& options) const;
  /// Returns true while the Reset waits for the application to read what has already arrived.
  [[nodiscard]] bool flush_receiver(TimePoint now);
  void end_residence();
  void finish(TimePoint now, ResetReason reason);
  void write_last_records(TimePoint now);
  void push_event(EventDetail detail);

  ConnectionId id_;
  SessionContext& context_;
  PeerId peer_;
  Epoch epoch_;
  SessionState state_ = SessionState::connecting;
  DownlinkSource downlink_source_ = DownlinkSource::applications;
  bool is_downlink_ending_ = false;
  bool is_robot_;
  bool is_operator_;
  bool uses_previous_key_;
  bool is_reachable_ = true;
  bool is_active_ = false;
  bool is_leaving_ = false;
  bool is_draining_ = false;  ///< Robot only: whether the gateway has announced its drain.
  bool is_delivery_paused_ = false;
  bool has_reported_flush_ = false;
  bool is_steady_ = false;  ///< See compute_is_steady.
  SoftwareVersion peer_version_;
  ResetReason close_reason_ = ResetReason::closed;
  TimePoint probe_time_ = TimePoint::min();
  Duration silence_timeout_ = kSilenceTimeout;
  TimePoint latest_taken_deadline_ = kDistantPast;  ///< Of the datagrams from take_datagram.
  ServiceMeter service_meter_;
  ReadTracker reads_;
  // The members above are prefetched for each packet.
  /// When the state `connecting` or `closing` ends at the latest.
  TimePoint state_deadline_;
  /// Until then, pending outcomes extend the close of a move while the gateway answers. They are
  /// reported in order, and a stopped client settles its datagram only at the deadline.
  TimePoint max_close_time_ = kDistantPast;
  /// Until then, a close that began during silence waits for the end of the gateway's downlink.
  TimePoint min_abort_time_ = TimePoint::min();
  TimePoint latest_send_deadline_ = TimePoint::min();
  /// The latest deadline of an accepted datagram of the application.
  TimePoint latest_accepted_deadline_ = kDistantPast;
  TimePoint report_probe_time_ = kNever;
  TimePoint summary_time_ = TimePoint::min();  ///< When an operator next gets PathSummaries.
  TimePoint downlink_hold_end_ = kNever;
  TimePoint writable_deadline_ = kNever;  ///< kNever unless a Writable event is due.
  /// When the report of Phase::flushed stops waiting for the applications, or kNever.
  TimePoint flush_report_deadline_ = kNever;
  std::uint64_t departure_unknown_count_ = 0;  ///< The unknown outcomes before `leave`.
  PhaseAnnouncer phase_{connection_};
  PhaseAnnouncer downlink_phase_{connection_};
  TrafficMeter traffic_meter_;
  DepartureGate departure_gate_{connection_};
  DuplicateDetector duplicates_{connection_, is_operator_};
  connection::Connection connection_;
  std::optional<crypto::Tag> reset_token_;
  std::uint64_t peer_instance_;
  DatagramCounters refusals_;
  wire::ReaderNotice reader_notice_;  ///< The latest one that was sent or received.
  ChannelSet application_channels_;
  wire::OperatorNotice operator_notice_;
  /// Written at the activation, so that the log has no record of a cancelled standby.
  ConnectionOpenedRecord opened_record_;
  /// Set from finish until the last datagram is settled.
  std::optional<ConnectionClosedRecord> closed_record_;
};

}  // namespace mpdgram::endpoint
