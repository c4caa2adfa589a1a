#pragma once

#include <bitset>
#include <map>
#include <set>

#include <absl/container/flat_hash_set.h>

#include "base/ring_queue.h"
#include "daemon/channels/port_set.h"
#include "daemon/clients/client_listener.h"
#include "runtime/ipc/message_stream.h"

namespace mpdgram::daemon {

/// What one worker sends to one local client. It never waits for the client, and its memory is
/// bounded: a client that falls behind gets gaps in place of datagrams.
class ClientSession {
 public:
  ClientSession(ClientLink link, ipc::ClaimTable claims, PortSet& ports);
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession() { settle_claims(kNever); }

  [[nodiscard]] ipc::MessageStream& get_stream() { return stream_; }
  /// Whether the client has gone, has broken the protocol or has left too many events unread.
  [[nodiscard]] bool has_ended() const { return stream_.is_broken() || has_overflowed_; }
  /// Whether flush is due again, although the client may send nothing.
  [[nodiscard]] bool is_waiting() const {
    return !open_claims_.empty() || stream_.get_backlog_size() > 0;
  }

  void set_subscription(const ipc::Subscription& subscription);
  /// Tells the client about `peer` if the subscription includes it.
  void add_peer(PeerId peer, const Peer& identity);
  void remove_peer(PeerId peer) { peers_.erase(peer); }
  [[nodiscard]] bool has_peer(PeerId peer) const { return peers_.contains(peer); }
  [[nodiscard]] bool has_channel(PeerId peer, ChannelId channel) const {
    return channels_[channel] && has_peer(peer);
  }

  void write_delivery(const Delivery& delivery);
  /// Ignores an event of a peer that the client does not see, and a Writable that it does not
  /// await.
  void write_event(const Event& event);
  void write_message(const ipc::DaemonMessage& message) { stream_.append_message(message); }
  void await_writable(PeerId peer) { blocked_peers_.insert(peer); }
  /// Sends what was written, and settles the datagrams that the client has taken or has missed.
  void flush(TimePoint now);

 private:
  struct OpenClaim {
    Receipt receipt;
    PeerId peer{};
    TimePoint deadline;
  };

  void settle_claims(TimePoint now);
  void write_pending_gaps();

  std::shared_ptr<const std::string> name_;
  ipc::MessageStream stream_;
  ipc::ClaimTable claims_;
  PortSet& ports_;
  bool is_subscribed_ = false;
  bool has_overflowed_ = false;
  std::bitset<256> channels_;
  std::set<std::string> robot_names_;
  absl::flat_hash_set<PeerId> peers_;
  absl::flat_hash_set<PeerId> blocked_peers_;
  RingQueue<OpenClaim> open_claims_;
  ipc::ClaimNumber first_open_claim_ = 1;
  /// While it is not empty, every datagram extends the one range of its connection.
  std::map<std::pair<PeerId, Epoch>, Gap> pending_gaps_;
};

}  // namespace mpdgram::daemon
