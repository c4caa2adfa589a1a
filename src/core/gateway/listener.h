#pragma once

#include "core/gateway/gateway_core.h"
#include "core/gateway/gateway_list_publisher.h"
#include "core/gateway/half_open_table.h"
#include "core/gateway/load/load_controller.h"
#include "core/gateway/rebalancer.h"
#include "core/gateway/robot_registry.h"
#include "core/handshake/cookie_issuer.h"
#include "core/handshake/gateway_key.h"
#include "core/handshake/reply_queue.h"

namespace mpdgram::gateway {

/// Handles a gateway's packets that belong to no session: it answers Requests, opens a standby
/// session when a robot confirms its keys, and resets unknown connections. Checks run from cheapest
/// to most expensive, and only an authorized peer's Request creates state.
class Listener {
 public:
  /// All but `config` must outlive the listener.
  Listener(const GatewayCoreConfig& config, RobotRegistry& robots, endpoint::SessionTable& sessions,
           load::LoadController& load, Rebalancer& rebalancer, GatewayListPublisher& publisher,
           RandomSource& random);

  [[nodiscard]] std::optional<DropReason> handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                        const wire::PacketView& view);
  /// Counts the deferred Requests that it drops in `counters`.
  void handle_timeout(TimePoint now, DatagramCounters& counters);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] std::optional<Transmit> poll_transmit(std::span<std::byte> buffer) {
    return replies_.poll_transmit(buffer);
  }

  /// Returns the peers that have opened a standby session since the previous call.
  [[nodiscard]] std::set<PeerId> take_arrived_peers() { return std::exchange(arrived_peers_, {}); }
  [[nodiscard]] std::size_t get_worker_index(PeerId robot) const {
    return handshake::derive_steering_byte(robots_.get_identity(robot).public_key) % worker_count_;
  }
  /// Sets whether the operator queries of `robot` get an answer.
  void set_searched(PeerId robot, bool is_searched);
  void cancel_handshake(PeerId robot) { half_open_.remove_handshakes(robot); }
  /// Cancels all handshakes, and rejects later ones as `draining`.
  void stop_accepting();

 private:
  /// The packet being handled.
  struct Input {
    TimePoint now;
    const ReceivedPacket& packet;
    const wire::PacketView& view;
    bool is_deferred = false;  ///< If true, it is a Request whose turn has come.
  };
  /// A Request whose Noise message and header are authentic.
  struct AuthenticatedRequest {
    const handshake::GatewayKey& key;
    const subflow::FeatureNegotiation& features;
    crypto::NoiseResponder& noise;
    const handshake::OpenedRequest& content;
    std::optional<Grant> grant;  ///< Set if it admits the sender.
  };
  /// What limits the rate of one kind of Requests.
  struct Limiters {
    load::HandshakeBudget& budget;
    load::RequestPacer& pacer;
    int cost = 1;
  };

  std::optional<DropReason> handle_request(const Input& input);
  std::optional<DropReason> handle_new_request(const Input& input);
  std::optional<DropReason> handle_repeated_request(const Input& input,
                                                    HalfOpenHandshake& handshake);
  std::optional<DropReason> handle_probe(const Input& input);
  std::optional<DropReason> handle_ping(const Input& input);
  /// Requests with a credential have their own, so that no number of them delays a robot.
  [[nodiscard]] Limiters select_limiters(const Input& input);
  [[nodiscard]] bool charge_budget(const Input& input, const Limiters& limiters);
  void demand_cookie(const Input& input);
  /// A file that lists the key decides, and otherwise the credential. Sets `request.grant`.
  [[nodiscard]] Result<PeerId, handshake::Rejection> authorize_sender(
      const Input& input, AuthenticatedRequest& request);
  std::optional<DropReason> admit_robot(const Input& input, AuthenticatedRequest request);
  /// Updates the highest epoch of `robot`. Returns nothing unless the epoch of `payload` is stale.
  [[nodiscard]] std::optional<Epoch> find_epoch_to_exceed(PeerId peer,
                                                          const handshake::RequestPayload& payload);
  /// Returns a rejection if a process other than `instance` may be using the robot's connection.
  [[nodiscard]] std::optional<handshake::Rejection> check_instance(const Input& input,
                                                                   const RobotRecord& robot,
                                                                   std::uint64_t instance);
  /// Accepts `request`, unless `robot` exceeds its rate of handshakes.
  [[nodiscard]] std::optional<DropReason> limit_handshakes(const Input& input,
                                                           const AuthenticatedRequest& request,
                                                           PeerId robot);
  [[nodiscard]] bool has_capacity(PeerId robot) const;
  void accept_request(const Input& input, const AuthenticatedRequest& request, PeerId robot,
                      const SocketAddress& validated_host);
  void send_response(const Input& input, const HalfOpenHandshake& handshake);
  std::optional<DropReason> handle_confirmation(const Input& input, HalfOpenHandshake& handshake);
  void record_epoch(PeerId peer, Epoch epoch);
  void send_stateless_reset(const Input& input);
  void send_unauthenticated_reply(const Input& input, const handshake::HandshakePacket& reply);

  RobotRegistry& robots_;
  endpoint::SessionTable& sessions_;
  load::LoadController& load_;
  Rebalancer& rebalancer_;
  GatewayListPublisher& publisher_;
  RandomSource& random_;
  EpochHistory* epoch_history_;
  std::vector<handshake::GatewayKey> keys_;
  std::vector<SocketAddress> advertised_addresses_;
  TransportPolicy policy_;
  std::size_t max_connections_;
  std::size_t worker_index_;
  std::size_t worker_count_;
  bool is_accepting_ = true;
  handshake::CookieIssuer cookies_;
  HalfOpenTable half_open_;
  std::optional<load::HandshakeBudget> credential_budget_;  ///< From the first such Request on.
  load::RequestPacer credential_pacer_;
  RateLimiter reply_limiter_;
  RateLimiter ping_limiter_;
  handshake::ReplyQueue replies_;
  std::set<PeerId> arrived_peers_;
  std::map<PeerId, ConnectionId> query_ids_;  ///< Of the robots for which an operator searches.
  std::multiset<ConnectionId> searched_ids_;  ///< The values of `query_ids_`.
};

}  // namespace mpdgram::gateway
