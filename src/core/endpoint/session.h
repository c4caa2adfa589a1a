#pragma once

#include <optional>

#include "core/connection/connection.h"
#include "core/crypto/connection_secret.h"
#include "core/endpoint/log_batcher.h"

namespace mpdgram::endpoint {

/// Where the sessions of one endpoint put their output.
struct SessionContext {
  transfer::EndpointContext endpoint;
  LogBatcher log;
  /// Everything except the counters of the sessions that have not finished.
  Statistics totals;
};

/// The result of a handshake.
struct SessionSetup {
  connection::ConnectionConfig config;
  crypto::ConnectionSecret secret;
  connection::FirstSubflow first_subflow;
  PublicKey robot_key;
  PublicKey gateway_key;
  std::string peer_name;
  /// On a robot: what a gateway that has lost the connection's state answers with.
  std::optional<crypto::Tag> reset_token;
};

enum class SessionState : std::uint8_t {
  connecting,  ///< The application does not know of the connection yet.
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
  [[nodiscard]] SessionState get_state() const { return state_; }
  [[nodiscard]] bool is_reachable() const { return is_reachable_; }
  [[nodiscard]] bool is_readable() const;
  /// Returns twice the round-trip time of the fastest path when the peer last became silent.
  [[nodiscard]] Duration get_answer_timeout() const { return answer_timeout_; }
  [[nodiscard]] bool is_stateless_reset(const wire::PacketView& view) const;

  [[nodiscard]] std::optional<TakenDatagram> take_datagram(TimePoint now);
  /// Also possible in the state `finished`, whose last log records wait for it.
  void settle_datagram(SequenceNumber sequence, Disposition disposition);
  [[nodiscard]] bool has_unsettled_datagrams();

  /// Reports what has changed. Call it after every input to the connection, and at its timeouts.
  void update_state(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  /// Probes every open path, and counts the peer as silent until it is heard, even with no path.
  void probe_peer(TimePoint now);
  /// Stops sends and deliveries, and closes once the outcomes are known or a timeout has expired.
  void close(TimePoint now, ResetReason reason);

  void count_refusals(RefusalReason reason, std::uint64_t count);
  [[nodiscard]] ConnectionStatistics get_statistics(TimePoint now) const;

 private:
  [[nodiscard]] TimePoint get_silence_start() const;
  [[nodiscard]] TimePoint get_silence_deadline() const;
  void update_reachability(TimePoint now);
  void finish(TimePoint now, ResetReason reason);
  void write_last_records(TimePoint now);
  void push_event(EventDetail detail);

  SessionContext& context_;
  ConnectionId id_;
  PeerId peer_;
  Epoch epoch_;
  SessionState state_ = SessionState::connecting;
  bool is_reachable_ = true;
  ResetReason close_reason_ = ResetReason::closed;
  /// When the state `connecting` or `closing` ends at the latest.
  TimePoint state_deadline_;
  TimePoint probe_time_ = TimePoint::min();
  Duration answer_timeout_{};
  TimePoint answer_timeout_update_time_ = TimePoint::min();
  connection::Connection connection_;
  std::optional<crypto::Tag> reset_token_;
  DatagramCounters refusals_;
  /// Set from finish until the last datagram is settled.
  std::optional<ConnectionClosedRecord> closed_record_;
};

void add_counters(const DatagramCounters& counters, DatagramCounters& total);

}  // namespace mpdgram::endpoint
