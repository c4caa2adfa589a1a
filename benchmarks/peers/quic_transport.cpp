#include <gnutls/crypto.h>
#include <ngtcp2/ngtcp2.h>
#include <ngtcp2/ngtcp2_crypto.h>
#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include <absl/container/node_hash_map.h>
#include <fmt/format.h>

#include "base/ring_queue.h"
#include "peer_transports.h"
#include "runtime/io/native_address.h"

namespace mpdgram::bench {
namespace {

/// QUIC's default max_ack_delay. ngtcp2 would acknowledge nearly every datagram of this load, so
/// the receiver lets it write only this often, as the extension for the ACK frequency would.
constexpr Duration kAcknowledgementInterval = std::chrono::milliseconds{25};
constexpr std::size_t kConnectionIdSize = 8;
constexpr const char* kTlsPriorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:+ECDHE-PSK:%DISABLE_TLS13_COMPAT_MODE";
constexpr std::array<unsigned char, 32> kTestKey{};

/// Both libraries return a negative number for an error.
template <typename Number>
Number check_result(Number result, std::string_view operation) {
  if (result < 0) {
    throw std::runtime_error{fmt::format("{} failed with {}", operation, result)};
  }
  return result;
}

ngtcp2_tstamp to_timestamp(TimePoint time) { return time.time_since_epoch().count(); }

std::uint8_t* to_octets(Payload bytes) {
  return reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(bytes.data()));
}

ngtcp2_cid draw_connection_id() {
  ngtcp2_cid id{.datalen = kConnectionIdSize};
  gnutls_rnd(GNUTLS_RND_NONCE, id.data, id.datalen);
  return id;
}

/// One end of a connection, with a pre-shared key. It lasts until its process is killed.
class QuicConnection {
 public:
  /// A server takes the header of the client's first packet.
  QuicConnection(const SocketAddress& local, const SocketAddress& remote,
                 const std::optional<ngtcp2_pkt_hd>& first_header)
      : local_(io::to_native_address(local)), remote_(io::to_native_address(remote)) {
    ngtcp2_settings settings;
    ngtcp2_settings_default(&settings);
    settings.initial_ts = to_timestamp(io::read_host_time());
    settings.handshake_timeout = UINT64_MAX;
    // Loopback carries full packets from the start.
    settings.no_pmtud = settings.no_tx_udp_payload_size_shaping = 1;
    ngtcp2_transport_params parameters;
    ngtcp2_transport_params_default(&parameters);
    parameters.max_datagram_frame_size = kMaxPacketSize;
    const ngtcp2_callbacks callbacks = make_callbacks();
    const ngtcp2_cid own_id = draw_connection_id();
    const ngtcp2_cid peer_id = first_header ? first_header->scid : draw_connection_id();
    if (first_header) {
      parameters.original_dcid = first_header->dcid;
      check_result(
          ngtcp2_conn_server_new(&connection_, &peer_id, &own_id, &path_, first_header->version,
                                 &callbacks, &settings, &parameters, nullptr, this),
          "ngtcp2_conn_server_new");
    } else {
      check_result(
          ngtcp2_conn_client_new(&connection_, &peer_id, &own_id, &path_, NGTCP2_PROTO_VER_V1,
                                 &callbacks, &settings, &parameters, nullptr, this),
          "ngtcp2_conn_client_new");
    }
    ngtcp2_conn_set_tls_native_handle(connection_, open_tls_session(first_header.has_value()));
  }
  QuicConnection(const QuicConnection&) = delete;
  QuicConnection& operator=(const QuicConnection&) = delete;

  /// `recorder` takes the datagrams of `packet`, and is null for a client.
  void read_packet(TimePoint now, Payload packet, DeliveryRecorder* recorder) {
    recorder_ = recorder;
    check_result(ngtcp2_conn_read_pkt(connection_, &path_, nullptr, to_octets(packet),
                                      packet.size(), to_timestamp(now)),
                 "ngtcp2_conn_read_pkt");
  }

  /// Returns the size of the next packet, or 0. It empties `payload` once a packet has that.
  [[nodiscard]] std::size_t write_packet(TimePoint now, std::span<std::byte> buffer,
                                         Payload& payload) {
    const ngtcp2_tstamp timestamp = to_timestamp(now);
    if (ngtcp2_conn_get_expiry(connection_) <= timestamp) {
      check_result(ngtcp2_conn_handle_expiry(connection_, timestamp), "ngtcp2_conn_handle_expiry");
    }
    if (payload.empty()) {
      return check_result(ngtcp2_conn_write_pkt(connection_, nullptr, nullptr, to_octets(buffer),
                                                buffer.size(), timestamp),
                          "ngtcp2_conn_write_pkt");
    }
    const ngtcp2_vec vector{to_octets(payload), payload.size()};
    int is_accepted = 0;
    const ngtcp2_ssize size = ngtcp2_conn_writev_datagram(
        connection_, nullptr, nullptr, to_octets(buffer), buffer.size(), &is_accepted,
        NGTCP2_WRITE_DATAGRAM_FLAG_NONE, 0, &vector, 1, timestamp);
    payload = is_accepted != 0 ? Payload{} : payload;
    return check_result(size, "ngtcp2_conn_writev_datagram");
  }

  [[nodiscard]] bool is_established() const {
    return ngtcp2_conn_get_handshake_completed(connection_) != 0;
  }

 private:
  static ngtcp2_callbacks make_callbacks() {
    ngtcp2_callbacks callbacks{};
    callbacks.client_initial = ngtcp2_crypto_client_initial_cb;
    callbacks.recv_client_initial = ngtcp2_crypto_recv_client_initial_cb;
    callbacks.recv_crypto_data = ngtcp2_crypto_recv_crypto_data_cb;
    callbacks.recv_retry = ngtcp2_crypto_recv_retry_cb;
    callbacks.version_negotiation = ngtcp2_crypto_version_negotiation_cb;
    callbacks.encrypt = ngtcp2_crypto_encrypt_cb;
    callbacks.decrypt = ngtcp2_crypto_decrypt_cb;
    callbacks.hp_mask = ngtcp2_crypto_hp_mask_cb;
    callbacks.update_key = ngtcp2_crypto_update_key_cb;
    callbacks.delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb;
    callbacks.delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb;
    callbacks.get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb;
    callbacks.rand = [](std::uint8_t* bytes, std::size_t size, const ngtcp2_rand_ctx* /*context*/) {
      gnutls_rnd(GNUTLS_RND_NONCE, bytes, size);
    };
    callbacks.get_new_connection_id = [](ngtcp2_conn* /*connection*/, ngtcp2_cid* id,
                                         std::uint8_t* token, std::size_t /*size*/,
                                         void* /*self*/) {
      *id = draw_connection_id();
      return gnutls_rnd(GNUTLS_RND_RANDOM, token, NGTCP2_STATELESS_RESET_TOKENLEN);
    };
    callbacks.recv_datagram = [](ngtcp2_conn* /*connection*/, std::uint32_t /*flags*/,
                                 const std::uint8_t* bytes, std::size_t size, void* self) {
      static_cast<QuicConnection*>(self)->recorder_->record_delivery(
          std::as_bytes(std::span{bytes, size}));
      return 0;
    };
    return callbacks;
  }

  static void* make_credentials(bool is_server) {
    if (is_server) {
      gnutls_psk_server_credentials_t credentials = nullptr;
      check_result(gnutls_psk_allocate_server_credentials(&credentials), "a GnuTLS allocation");
      gnutls_psk_set_server_credentials_function(
          credentials, [](gnutls_session_t /*session*/, const char* /*name*/, gnutls_datum_t* key) {
            *key = {static_cast<unsigned char*>(gnutls_malloc(kTestKey.size())), kTestKey.size()};
            std::ranges::copy(kTestKey, key->data);
            return 0;
          });
      return credentials;
    }
    gnutls_psk_client_credentials_t credentials = nullptr;
    const gnutls_datum_t key{const_cast<unsigned char*>(kTestKey.data()), kTestKey.size()};
    check_result(gnutls_psk_allocate_client_credentials(&credentials), "a GnuTLS allocation");
    check_result(gnutls_psk_set_client_credentials(credentials, "robot", &key, GNUTLS_PSK_KEY_RAW),
                 "gnutls_psk_set_client_credentials");
    return credentials;
  }

  gnutls_session_t open_tls_session(bool is_server) {
    const unsigned flags = GNUTLS_NO_END_OF_EARLY_DATA | GNUTLS_NO_TICKETS;
    gnutls_session_t session = nullptr;
    check_result(gnutls_init(&session, flags | (is_server ? GNUTLS_SERVER : GNUTLS_CLIENT)),
                 "gnutls_init");
    check_result(gnutls_priority_set_direct(session, kTlsPriorities, nullptr),
                 "gnutls_priority_set_direct");
    check_result(gnutls_credentials_set(session, GNUTLS_CRD_PSK, make_credentials(is_server)),
                 "gnutls_credentials_set");
    std::array<unsigned char, 4> name{'l', 'o', 'a', 'd'};
    const gnutls_datum_t protocol{name.data(), name.size()};
    check_result(gnutls_alpn_set_protocols(session, &protocol, 1, 0), "gnutls_alpn_set_protocols");
    check_result(is_server ? ngtcp2_crypto_gnutls_configure_server_session(session)
                           : ngtcp2_crypto_gnutls_configure_client_session(session),
                 "the configuration of a TLS session for QUIC");
    gnutls_session_set_ptr(session, &reference_);
    return session;
  }

  io::NativeAddress local_;
  io::NativeAddress remote_;
  ngtcp2_path path_{{&local_.generic, local_.get_size()}, {&remote_.generic, remote_.get_size()}};
  ngtcp2_conn* connection_ = nullptr;
  ngtcp2_crypto_conn_ref reference_{
      [](ngtcp2_crypto_conn_ref* reference) {
        return static_cast<QuicConnection*>(reference->user_data)->connection_;
      },
      this};
  DeliveryRecorder* recorder_ = nullptr;
};

class QuicSender final : public PeerSender {
 public:
  explicit QuicSender(const SenderConfig& config)
      : gateway_address_(config.gateway_address),
        connection_(socket.get_local_address(), gateway_address_, std::nullopt) {}

  void process_input() override {
    for (const ReceivedPacket& packet : socket.receive(input)) {
      connection_.read_packet(io::read_host_time(), packet.bytes, nullptr);
    }
    send_datagram({});
  }
  bool poll_connection() override {
    send_datagram({});
    return connection_.is_established();
  }
  /// A `payload` that the congestion window refuses is a miss.
  void send_datagram(Payload payload) override {
    const TimePoint now = io::read_host_time();
    while (const std::size_t size = connection_.write_packet(now, packet_, payload)) {
      socket.send_to(gateway_address_, std::span{packet_}.first(size));
    }
  }

 private:
  SocketAddress gateway_address_;
  QuicConnection connection_;
  std::array<std::byte, kMaxPacketSize> packet_{};
};

class QuicReceiver final : public PeerReceiver {
 public:
  using PeerReceiver::PeerReceiver;

 private:
  struct Robot {
    Robot(const SocketAddress& local, const Route& robot_route, const ngtcp2_pkt_hd& first_header)
        : route(robot_route), connection(local, robot_route.remote, first_header) {}

    Route route;
    QuicConnection connection;
    TimePoint write_time = kNever;
  };

  void handle_packet(TimePoint now, const ReceivedPacket& packet,
                     DeliveryRecorder& recorder) override {
    auto entry = robots_.find(packet.route.remote.port);
    if (entry == robots_.end()) {
      ngtcp2_pkt_hd header;
      check_result(ngtcp2_accept(&header, to_octets(packet.bytes), packet.bytes.size()),
                   "ngtcp2_accept");
      entry =
          robots_.try_emplace(packet.route.remote.port, get_address(), packet.route, header).first;
    }
    Robot& robot = entry->second;
    const bool was_established = robot.connection.is_established();
    robot.connection.read_packet(now, packet.bytes, &recorder);
    if (!was_established) {
      write_packets(now, robot);
    } else if (robot.write_time == kNever) {
      robot.write_time = now + kAcknowledgementInterval;
      waiting_robots_.push_back(&robot);
    }
  }

  void send_feedback(TimePoint now) override {
    while (!waiting_robots_.empty() && waiting_robots_.front()->write_time <= now) {
      Robot& robot = *waiting_robots_.pop_front();
      robot.write_time = kNever;
      write_packets(now, robot);
    }
  }

  void write_packets(TimePoint now, Robot& robot) {
    Payload no_payload;
    while (const std::size_t size = robot.connection.write_packet(now, get_buffer(), no_payload)) {
      commit_packet(robot.route, size);
    }
  }

  absl::node_hash_map<std::uint16_t, Robot> robots_;  ///< By port.
  RingQueue<Robot*> waiting_robots_;
};

}  // namespace

std::unique_ptr<Transport> make_quic_transport(const LoadConfig& /*config*/) {
  return std::make_unique<PeerTransport<QuicSender, QuicReceiver>>();
}

}  // namespace mpdgram::bench
