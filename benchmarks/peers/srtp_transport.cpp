#include <arpa/inet.h>
#include <srtp2/srtp.h>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "peer_transports.h"

namespace mpdgram::bench {
namespace {

/// That of WebRTC's transport-wide feedback at a high bit rate.
constexpr Duration kFeedbackInterval = std::chrono::milliseconds{50};

/// RFC 3550, section 5.1. All fields are in network byte order.
struct RtpHeader {
  std::uint16_t version_and_type = htons(0x8060);
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t source_id = 0;
};

/// A congestion control feedback packet (RFC 8888) with room for ten reports, which stay zero.
struct FeedbackPacket {
  std::uint16_t version_and_type = htons(0x8BCD);
  std::uint16_t word_count = htons(9);
  std::uint32_t source_id = 0;
  std::array<std::uint32_t, 8> reports{};
};

void check_status(srtp_err_status_t status, std::string_view operation) {
  if (status != srtp_err_status_ok) {
    throw std::runtime_error{
        fmt::format("libsrtp2: {} failed with status {}", operation, static_cast<int>(status))};
  }
}

using SrtpSession = std::unique_ptr<srtp_ctx_t, decltype(&srtp_dealloc)>;

/// Each source has its own test key.
SrtpSession open_session(std::uint32_t source_id) {
  static const srtp_err_status_t library_status = srtp_init();
  check_status(library_status, "srtp_init");
  std::array<unsigned char, SRTP_AES_GCM_128_KEY_LEN_WSALT> key{};
  std::memcpy(key.data(), &source_id, sizeof(source_id));
  srtp_policy_t policy{.ssrc = {ssrc_specific, ntohl(source_id)}, .key = key.data()};
  srtp_crypto_policy_set_aes_gcm_128_16_auth(&policy.rtp);
  srtp_crypto_policy_set_aes_gcm_128_16_auth(&policy.rtcp);
  srtp_t session = nullptr;
  check_status(srtp_create(&session, &policy), "srtp_create");
  return {session, srtp_dealloc};
}

class SrtpSender final : public PeerSender {
 public:
  explicit SrtpSender(const SenderConfig& config)
      : gateway_address_(config.gateway_address),
        header_{.source_id = htonl(config.robot_index + 1)},
        session_(open_session(header_.source_id)) {}

  void process_input() override { static_cast<void>(socket.receive(input)); }
  bool poll_connection() override { return true; }

  void send_datagram(Payload payload) override {
    header_.sequence = htons(ntohs(header_.sequence) + 1);
    std::memcpy(packet_.data(), &header_, sizeof(header_));
    std::ranges::copy(payload, packet_.begin() + sizeof(header_));
    int size = static_cast<int>(sizeof(header_) + payload.size());
    check_status(srtp_protect(session_.get(), packet_.data(), &size), "srtp_protect");
    socket.send_to(gateway_address_, std::span{packet_}.first(size));
  }

 private:
  SocketAddress gateway_address_;
  RtpHeader header_;
  SrtpSession session_;
  alignas(std::uint32_t) std::array<std::byte, kMaxPacketSize + SRTP_MAX_TRAILER_LEN> packet_{};
};

class SrtpReceiver final : public PeerReceiver {
 public:
  using PeerReceiver::PeerReceiver;

 private:
  struct Source {
    SrtpSession session{nullptr, srtp_dealloc};
    TimePoint feedback_time;
  };

  void handle_packet(TimePoint now, const ReceivedPacket& packet,
                     DeliveryRecorder& recorder) override {
    RtpHeader header;
    std::memcpy(&header, packet.bytes.data(), sizeof(header));
    Source& source = sources_[header.source_id];
    if (!source.session) {
      source.session = open_session(header.source_id);
    }
    int size = static_cast<int>(packet.bytes.size());
    check_status(srtp_unprotect(source.session.get(), packet.bytes.data(), &size),
                 "srtp_unprotect");
    recorder.record_delivery(packet.bytes.first(size).subspan(sizeof(header)));
    if (now >= source.feedback_time) {
      source.feedback_time = now + kFeedbackInterval;
      const FeedbackPacket feedback{.source_id = header.source_id};
      std::memcpy(get_buffer().data(), &feedback, sizeof(feedback));
      size = sizeof(feedback);
      check_status(srtp_protect_rtcp(source.session.get(), get_buffer().data(), &size),
                   "srtp_protect_rtcp");
      commit_packet(packet.route, size);
    }
  }

  absl::flat_hash_map<std::uint32_t, Source> sources_;  ///< By RtpHeader::source_id.
};

}  // namespace

std::unique_ptr<Transport> make_srtp_transport(const LoadConfig& /*config*/) {
  return std::make_unique<PeerTransport<SrtpSender, SrtpReceiver>>();
}

}  // namespace mpdgram::bench
