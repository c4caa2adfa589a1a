#pragma once

#include <map>
#include <variant>
#include <vector>

#include "core/endpoint/session.h"
#include "core/handshake/handshake_packets.h"
#include "core/robot/local_paths.h"

namespace mpdgram::robot {

/// What most Requests leave empty.
struct RequestOptions {
  std::optional<handshake::MigrationOffer> migration_offer;
  bool is_epoch_unverified = false;
  std::uint64_t instance = 0;
  crypto::ByteView credential;
};

/// A robot's handshake with one gateway: one Noise message and one epoch, sent in rounds of one
/// Request per path. Rounds of probes may follow the first of them at once, and cost the gateway no
/// public-key operation. The caller schedules the rounds.
class HandshakeAttempt {
 public:
  /// The gateway would accept the connection. It opens none until the robot uses `setup`.
  struct Acceptance {
    endpoint::SessionSetup setup;
  };
  struct ProbeReply {
    unsigned round = 0;
    TimePoint send_time;  ///< Of the probe.
  };
  /// An unauthenticated rejection, which anybody on the path could have sent.
  struct RejectionHint {
    RejectionReason reason{};
  };
  /// The gateway is under load. Later Requests on the path carry its cookie.
  struct CookieReceived {};
  using Reply = std::variant<DropReason, Acceptance, ProbeReply, handshake::Rejection,
                             RejectionHint, CookieReceived>;

  /// `config.peer` is the index of `gateway`. The Response supplies `config.connection_id`.
  HandshakeAttempt(const crypto::KeyPair& robot_key, const Peer& gateway, crypto::Cipher cipher,
                   const path::TransferConfig& config, RandomSource& random,
                   const RequestOptions& options = {});

  [[nodiscard]] ConnectionId get_request_id() const { return request_id_; }
  [[nodiscard]] PeerId get_gateway() const { return config_.peer; }
  [[nodiscard]] Epoch get_epoch() const { return config_.epoch; }
  [[nodiscard]] unsigned get_round_count() const { return round_count_; }

  /// Queues a Request for each of `paths` and each address of the gateway on it.
  void start_round(const LocalPaths& paths);
  /// Likewise for only the path `path_id`.
  void start_round_on_path(const LocalPaths& paths, PathId path_id);
  /// Like start_round, but queues probes. Their replies have `round`, which must be positive.
  void start_probe_round(const LocalPaths& paths, unsigned round) { queue_packets(paths, round); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  [[nodiscard]] Reply handle_packet(const ReceivedPacket& packet, const wire::PacketView& view);
  [[nodiscard]] const crypto::Secret& get_header_key() const { return header_key_; }

 private:
  struct Request {
    Route route;
    unsigned probe_round = 0;  ///< Positive if the packet is a probe.
    TimePoint send_time;
  };

  void queue_packets(const LocalPaths& paths, unsigned probe_round);
  /// Returns the packet's size.
  [[nodiscard]] std::size_t encode_packet(const Request& request, PacketNumber number,
                                          std::span<std::byte> buffer);
  [[nodiscard]] Reply handle_response(const Request& request, const wire::PacketView& view);
  [[nodiscard]] Reply handle_unauthenticated_reset(Request request, const wire::PacketView& view);

  path::TransferConfig config_;
  PublicKey robot_key_;
  Peer gateway_;
  ConnectionId request_id_;
  PacketNumber initial_number_;
  crypto::NoiseInitiator noise_;
  subflow::FeatureNegotiation features_;
  handshake::RequestContent content_;
  crypto::Secret header_key_;
  crypto::Secret gateway_mac_key_;
  std::vector<std::byte> sealed_credential_;
  /// Indexed by the sequence number less `initial_number_`. The first `sent_count_` have been sent.
  std::vector<Request> requests_;
  std::size_t sent_count_ = 0;
  unsigned round_count_ = 0;
  /// A cookie is bound to the source address, which depends on the path and the destination.
  std::map<std::pair<PathId, SocketAddress>, handshake::Cookie> cookies_;
  /// Repeated Responses have the same Noise message, which is decrypted once. Two processes with
  /// the gateway's key send different ones.
  std::optional<handshake::OpenedResponse> response_;
  decltype(handshake::ResponseContent::message) response_message_{};
};

}  // namespace mpdgram::robot
