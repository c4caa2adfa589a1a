#pragma once

#include <optional>
#include <set>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/duration_math.h"
#include "base/ring_queue.h"
#include "daemon/clients/client_listener.h"
#include "daemon/ports/port_set.h"
#include "runtime/ipc/message_stream.h"
#include "runtime/ipc/transmission_table.h"

namespace mpdgram::daemon {

/// For each connection, the sequence number after its latest delivery or gap.
using ConnectionPositions = absl::flat_hash_map<std::pair<PeerId, Epoch>, SequenceNumber>;

/// Returns the end of the interval that contains `time`, which is the same for all workers.
[[nodiscard]] constexpr TimePoint get_next_multiple(TimePoint time, Duration interval) {
  return time + interval - time.time_since_epoch() % interval;
}

/// What the sessions of one worker share. It outlives them.
struct SessionContext {
  PortSet& ports;
  /// A client gets one write in each interval of this length, unless a message is urgent. The
  /// intervals are the same for all workers.
  Duration write_interval{};
  /// Until when small amounts of output wait for more, or the time of the latest tick.
  TimePoint batch_end_time = kDistantPast;
  std::size_t session_count = 0;
  /// Increases whenever a session's peers, channels or suspension change.
  std::uint64_t routing_version = 1;
  ConnectionPositions positions;
};

/// What one worker sends to one local client. It never waits for the client. One that falls behind
/// is suspended: it costs no work per datagram, and gets one gap per connection when it reads
/// again.
class ClientSession final : public DeferredWrite {
 public:
  ClientSession(ClientLink link, ipc::ClaimTable claims, SessionContext& context,
                io::PollerRegistration registration = {},
                ipc::TransmissionTable transmissions = {});
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession() override;

  [[nodiscard]] ipc::MessageStream& get_stream() { return stream_; }
  [[nodiscard]] ipc::TransmissionTable& get_transmissions() { return transmissions_; }
  [[nodiscard]] const std::shared_ptr<ClientRecord>& get_record() const { return record_; }
  [[nodiscard]] ClientSnapshot get_snapshot() const;
  /// Whether the client has gone, has broken the protocol or has left too many events unread.
  [[nodiscard]] bool has_ended() const { return stream_.is_broken(); }
  [[nodiscard]] bool is_suspended() const { return suspension_.has_value(); }
  /// Whether flush is due again, although the client may send nothing.
  [[nodiscard]] bool is_waiting() const {
    return !open_claims_.empty() || stream_.get_backlog_size() > 0 || is_suspended();
  }

  /// Returns false, and ends the session, if the client has subscribed before.
  [[nodiscard]] bool set_subscription(const ipc::Subscription& subscription);
  /// Tells the client about `peer` if the subscription includes it.
  void add_peer(PeerId peer, const Peer& identity);
  void remove_peer(PeerId peer) { peers_.erase(peer); }
  [[nodiscard]] bool has_peer(PeerId peer) const { return peers_.contains(peer); }
  [[nodiscard]] bool has_all_peers() const { return robot_names_.empty(); }
  [[nodiscard]] const ChannelSet& get_channels() const { return channels_; }
  [[nodiscard]] const wire::Capabilities& get_capabilities() const { return capabilities_; }
  /// Notes the identifier of the client's latest send, from which decode_token restores others.
  void set_latest_send_id(SendId send_id) { latest_send_id_ = send_id; }
  [[nodiscard]] SendId get_latest_send_id() const { return latest_send_id_; }

  // These two must precede the update of SessionContext::positions.
  /// Must not be called while the session is suspended.
  void write_delivery(const Delivery& delivery);
  /// Ignores an event of a peer that the client does not see, and a Writable that it does not
  /// await.
  void write_event(const Event& event);
  void write_reply(const ipc::DaemonMessage& message);
  void await_writable(PeerId peer) { blocked_peers_.insert(peer); }
  /// See ApplicationPort.
  void withdraw_confirmed_copies(const std::set<PeerId>& peers);
  /// If a write is due, sends what was written, and settles the datagrams that the client has taken
  /// or has missed.
  void flush(TimePoint now) override;
  [[nodiscard]] const void* get_reader() const override { return record_.get(); }
  [[nodiscard]] bool is_write_due(TimePoint now) const { return now >= write_due_time_; }
  [[nodiscard]] bool is_write_urgent() const { return write_due_time_ == kDistantPast; }

 private:
  struct OpenClaim {
    Receipt receipt;
    PeerId peer{};
    TimePoint deadline;
  };

  /// Returns this client's part of the worker's memory for unsent messages, in bytes.
  [[nodiscard]] std::size_t get_backlog_limit() const;
  /// Returns true if a claim has expired.
  bool settle_claims(TimePoint now);
  void suspend_deliveries();
  void resume_deliveries();
  /// Replaces the unsent datagrams with gaps.
  void withdraw_datagrams();
  /// Returns the first sequence number of `connection` in the current suspension.
  [[nodiscard]] SequenceNumber get_suspension_start(std::pair<PeerId, Epoch> connection) const;
  void write_suspension_gap(std::pair<PeerId, Epoch> connection, SequenceNumber end);
  void write_message(const ipc::DaemonMessage& message) { stream_.append_message(message); }

  std::shared_ptr<ClientRecord> record_;
  ipc::MessageStream stream_;
  io::PollerRegistration registration_;  ///< Of `stream_`.
  ipc::ClaimTable claims_;
  ipc::TransmissionTable transmissions_;
  SessionContext& context_;
  bool is_subscribed_ = false;
  ChannelSet channels_;
  wire::Capabilities capabilities_;
  std::set<std::string> robot_names_;
  absl::flat_hash_set<PeerId> peers_;
  absl::flat_hash_set<PeerId> blocked_peers_;
  RingQueue<OpenClaim> open_claims_;
  ipc::ClaimNumber first_open_claim_ = 1;
  bool has_missed_latest_ = false;  ///< The latest settled claim was not taken.
  SendId latest_send_id_ = 0;
  TimePoint write_due_time_ = kDistantPast;
  std::optional<ConnectionPositions> suspension_;  ///< With the positions at its start.
};

}  // namespace mpdgram::daemon
