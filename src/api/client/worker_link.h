#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "api/client/client_state.h"
#include "mpdgram/client.h"
#include "runtime/ipc/attach_response.h"
#include "runtime/ipc/message_stream.h"
#include "runtime/ipc/transmission_table.h"

namespace mpdgram::api {

/// A local client's link to one worker of a daemon. It turns calls into requests, and the worker's
/// messages into the client's state. Its functions take the client's PeerId values, or
/// kDefaultPeer.
class WorkerLink {
 public:
  /// Sends the subscription of `config`. `state` must outlive the link.
  WorkerLink(io::FileDescriptor socket, ipc::ClaimTable claims, const ClientConfig& config,
             ipc::PeerKind peer_kind, ClientState& state,
             ipc::TransmissionTable transmissions = {});

  [[nodiscard]] int get_descriptor() const { return stream_.get_descriptor(); }
  [[nodiscard]] bool is_subscribed() const { return reply_count_ > 0; }
  [[nodiscard]] bool is_broken() const { return stream_.is_broken(); }
  /// Whether exchange_messages is due again soon, although the descriptor may not become readable.
  [[nodiscard]] bool has_backlog() const { return stream_.get_backlog_size() > 0; }
  [[nodiscard]] bool has_outstanding_outcomes() const { return !outstanding_sends_.empty(); }
  /// For the link to a robot or an operator: returns the peer that kDefaultPeer stands for now.
  [[nodiscard]] PeerId get_default_peer() const;
  /// Returns nothing unless the worker knows `peer`. Of the workers that do, the one with the
  /// greatest result serves it now.
  [[nodiscard]] std::optional<std::pair<bool, Epoch>> rank_route(PeerId peer) const;

  void exchange_messages();
  /// Reports each Writable that the worker has not reported in time.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  // These require that the worker knows `peer`.
  [[nodiscard]] std::optional<RefusalReason> send_batch(PeerId peer, SendId first_send_id,
                                                        Batch batch, const SendOptions& options);
  [[nodiscard]] SendRate request_rate_share(PeerId peer, std::uint64_t max_bits_per_second);
  /// Sends an AccessRequest or a PathHint. Returns the reply, or nothing after `timeout`.
  /// Without `timeout`, it waits as a send does.
  [[nodiscard]] std::optional<Result<void>> request_control(const ipc::ClientMessage& request,
                                                            std::optional<Duration> timeout);
  /// Reports the outstanding outcomes as unknown and the leases as ended, before a detachment.
  void abandon_sends();

 private:
  /// The state of one PeerId of the worker.
  struct Route {
    PeerId announced_peer{};  ///< Of the latest PeerIdentity.
    std::map<Epoch, PeerId> connections;
    Epoch latest_epoch{};
    bool is_leased = false;
    bool has_access = false;               ///< Of the latest AccessChange.
    TimePoint writable_deadline = kNever;  ///< kNever unless a Writable is due.

    /// Returns an event of the newest connection, or with epoch 0 if there is none.
    [[nodiscard]] Event make_event(EventDetail detail = {}) const;
    /// Returns the peer of the connection `epoch`, or that of make_event if it does not exist.
    [[nodiscard]] PeerId get_peer(Epoch epoch) const;
  };
  /// An accepted batch for which the application gave a token.
  struct TokenRange {
    SendId first_send_id{};
    SendToken first_token = 0;
    TimePoint send_time;
  };

  /// Sends the request that was just appended, and handles messages until its reply or the timeout.
  /// A worker that has missed a timeout is waited for again only if `tolerates_stall`.
  void wait_for_reply(Duration timeout, bool tolerates_stall = false);
  [[nodiscard]] std::optional<PeerId> find_worker_peer(PeerId peer) const;
  /// Breaks the link, and returns null, if the worker has not announced `worker_peer`.
  [[nodiscard]] Route* find_route(PeerId worker_peer);
  void await_writable(Route& route);
  void clear_writable_deadline(Route& route);
  void add_event(Route& route, Event event);
  /// Adds the events for `detail`, a range of SendId values, with the application's tokens.
  template <typename Detail>
  void add_range_events(PeerId peer, Epoch epoch, Detail detail);
  void add_tokens(TimePoint now, SendId first_send_id, std::size_t count, SendToken first_token);
  void remove_outstanding_sends(SendId first_send_id, std::uint64_t count);

  void handle_message(const ipc::SubscriptionReply& reply);
  void handle_message(const ipc::SendReply& reply);
  void handle_message(const ipc::RateReply& reply);
  void handle_message(const ipc::ControlReply& reply);
  void handle_message(const ipc::PeerIdentity& message);
  void handle_message(const ipc::DatagramOffer& offer);
  void handle_message(Event event);

  ipc::MessageStream stream_;
  std::shared_ptr<ipc::ClaimTable> claims_;
  ipc::TransmissionTable transmissions_;
  Duration reply_timeout_;
  ipc::PeerKind peer_kind_;
  ClientState& state_;
  absl::flat_hash_map<PeerId, Route> routes_;          ///< By the worker's PeerId.
  absl::flat_hash_map<PeerId, PeerId> worker_peers_;   ///< By the client's PeerId.
  absl::btree_map<SendId, PeerId> outstanding_sends_;  ///< With the worker's PeerId.
  absl::btree_map<SendId, TokenRange> tokens_;         ///< By the SendId after the batch.
  /// The latest replies, by the worker's PeerId and by whether they are a share.
  absl::flat_hash_map<std::pair<PeerId, bool>, SendRate> rates_;
  /// The worker's peers whose sends were refused because of the backlog.
  std::set<PeerId> blocked_peers_;
  std::size_t blocked_route_count_ = 0;  ///< Of the routes with a `writable_deadline`.
  TimePoint next_timeout_ = kNever;      ///< No `writable_deadline` is earlier.
  // The worker answers every request, in order.
  std::uint64_t request_count_ = 1;
  std::uint64_t reply_count_ = 0;
  std::uint64_t awaited_request_ = 0;
  std::uint64_t timed_out_request_ = 0;
  std::optional<RefusalReason> awaited_refusal_;
  std::optional<Result<void>> awaited_result_;
};

}  // namespace mpdgram::api
