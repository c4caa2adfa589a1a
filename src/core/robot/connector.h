#pragma once

#include "core/robot/delay_monitor.h"
#include "core/robot/departure.h"
#include "core/robot/handover.h"
#include "core/robot/move_policy.h"
#include "core/robot/operator_locator.h"
#include "core/robot/permanent_standby.h"
#include "core/robot/placement_monitor.h"

namespace mpdgram::robot {

/// Keeps a robot connected. The robot has at most one session that takes datagrams (the current
/// one), and one that is prepared to replace it (the standby), which no application knows of.
/// MovePolicy says when a standby is needed, GatewaySearch finds it, and Handover switches to it.
/// A driven robot also keeps a PermanentStandby, which becomes the standby when one is needed.
class Connector {
 public:
  /// The references must outlive the connector, which sees later changes to `config` and `paths`.
  Connector(TimePoint now, const RobotCoreConfig& config, const LocalPaths& paths,
            endpoint::SessionTable& sessions, RingQueue<Event>& events, RandomSource& random);

  /// Handles a packet that belongs to no session. Returns why it was dropped, if it was.
  [[nodiscard]] std::optional<DropReason> handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                        const wire::PacketView& view);
  /// Passes the changed entry `path_id` of the paths to every session.
  void handle_path_change(TimePoint now, PathId path_id);
  void set_gateways(TimePoint now, std::span<const KnownGateway> gateways) {
    search_.set_gateways(now, gateways);
    placement_.handle_table_change(now);
  }
  void handle_timeout(TimePoint now);
  /// Call it after every input to a session.
  void update_state(TimePoint now);
  /// Opens no further session.
  void stop(TimePoint now);

  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) {
    auto transmit = search_.poll_transmit(now, buffer);
    transmit = transmit ? transmit : placement_.poll_transmit(now, buffer);
    transmit = transmit ? transmit : delay_monitor_.poll_transmit(now, buffer);
    return transmit ? transmit : operator_locator_.poll_transmit(now, buffer);
  }
  [[nodiscard]] TimePoint get_next_timeout() const;

  /// Returns the connection that takes new datagrams. It may have ended.
  [[nodiscard]] ConnectionId get_current_id() const { return current_id_; }
  [[nodiscard]] std::optional<ConnectionId> get_permanent_standby_id() const {
    return permanent_standby_.get_id();
  }
  /// Returns true if datagrams should wait, as far as their lifetime allows, for a move to end.
  [[nodiscard]] bool is_moving(TimePoint now) const;
  /// Returns true if the robot should have found another gateway by now.
  [[nodiscard]] bool is_search_unanswered(TimePoint now) const;
  /// Returns the remaining lifetime at which a held batch can wait no longer.
  [[nodiscard]] Duration get_transit_time() const;
  [[nodiscard]] Handover& get_handover() { return handover_; }
  [[nodiscard]] const Handover& get_handover() const { return handover_; }
  [[nodiscard]] DelayMonitor& get_delay_monitor() { return delay_monitor_; }
  void set_operator_contact(TimePoint now, OperatorContact contact) {
    operator_locator_.set_contact(now, contact);
  }
  void set_move_permitted(bool is_permitted) { is_move_permitted_ = is_permitted; }
  [[nodiscard]] const GatewayTable& get_gateways() const { return search_.get_gateways(); }
  [[nodiscard]] Epoch get_latest_epoch() const { return search_.get_latest_epoch(); }
  void set_epoch_limit(Epoch limit) { search_.set_epoch_limit(limit); }

 private:
  /// A period in which new batches wait, besides those that a standby or a handover causes.
  struct Hold {
    TimePoint start_time = kNever;
    TimePoint end_time = kNever;
  };

  /// Returns true if the current gateway may have failed.
  [[nodiscard]] bool is_alarmed() const {
    return cause_ == SearchCause::silence && !policy_.is_draining();
  }
  [[nodiscard]] bool needs_permanent_standby(TimePoint now, const endpoint::Session& current) const;
  [[nodiscard]] SearchCause determine_cause(TimePoint now);
  void change_cause(TimePoint now, SearchCause cause);
  void probe_gateway(TimePoint now);
  void start_search(TimePoint now);
  void open_session(TimePoint now, const endpoint::SessionSetup& setup);
  void update_standby(TimePoint now);
  /// Repeats the standby's handshake on another path if its Ack stays unanswered.
  void check_first_subflow(TimePoint now);
  void update_permanent_standby(TimePoint now);
  /// During an alarm, searches for another gateway once that of `standby` seems to have failed too.
  void check_standby_gateway(TimePoint now, const endpoint::Session& current,
                             const endpoint::Session& standby);
  void improve_placement(TimePoint now);
  void leave_slow_gateway(TimePoint now);
  /// Moves to the permanent standby, or replaces it, if the operator needs that.
  void follow_operator(TimePoint now);
  /// Opens the permanent standby at `gateway`, where an operator searches.
  void relocate_standby(TimePoint now, PeerId gateway);
  void set_standby(TimePoint now, ConnectionId id);
  void announce_failover(TimePoint now);
  void abort_standby(TimePoint now);
  /// Returns `now` if `standby` is to be activated, and otherwise when to call again.
  [[nodiscard]] TimePoint prepare_activation(TimePoint now, const endpoint::Session& standby);
  /// Returns true if the robot is better off where it is, so that a migration offer must wait.
  [[nodiscard]] bool is_standby_worse(TimePoint now, const endpoint::Session& current,
                                      const endpoint::Session& standby) const;
  void activate_standby(TimePoint now);

  const RobotCoreConfig& config_;
  const LocalPaths& paths_;
  endpoint::SessionTable& sessions_;
  RandomSource& random_;
  ConnectionId current_id_{};
  std::optional<ConnectionId> standby_id_;
  SearchCause cause_ = SearchCause::disconnected;
  TimePoint cause_time_;  ///< When `cause_` last changed.
  /// Until then, a silence may have hidden the start of a drain.
  TimePoint silence_memory_end_ = TimePoint::min();
  bool is_stopped_ = false;
  bool is_move_permitted_ = true;
  TimePoint activation_time_ = kNever;
  Hold hold_;
  TimePoint departure_time_ = kNever;  ///< When to leave the only gateway, which is draining.
  SequenceNumber departure_receive_count_ = 0;  ///< When that time was set.
  /// The gateway, first path, creation time and round-trip time of the newest session.
  PeerId latest_gateway_{};
  PathId latest_path_{};
  TimePoint latest_open_time_;
  Duration expected_rtt_{};
  MovePolicy policy_;
  Departure departure_{sessions_};
  Handover handover_;
  PermanentStandby permanent_standby_;
  GatewaySearch search_;
  PlacementMonitor placement_;
  DelayMonitor delay_monitor_;
  OperatorLocator operator_locator_;
};

}  // namespace mpdgram::robot
