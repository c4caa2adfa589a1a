#include <librist/librist.h>

#include <fmt/format.h>

#include "lab/process/port_reservation.h"
#include "peer_transports.h"

namespace mpdgram::bench {
namespace {

void check_result(int result, std::string_view operation) {
  if (result != 0) {
    throw std::runtime_error{fmt::format("librist: {} failed with {}", operation, result)};
  }
}

rist_logging_settings* get_silent_logging() {
  static rist_logging_settings settings{.log_level = RIST_LOG_DISABLE, .log_socket = -1};
  return &settings;
}

/// Starts `context` with one peer. It runs until the process is killed. An `address` that starts
/// with "@" listens.
void start_context(rist_ctx* context, const std::string& address) {
  const std::string url = fmt::format("rist://{}?secret={}&aes-type=256&buffer={}", address,
                                      kPeerPassphrase, kPeerLatencyMilliseconds);
  rist_peer_config* config = nullptr;
  rist_peer* peer = nullptr;
  check_result(rist_parse_address2(url.c_str(), &config), "rist_parse_address2");
  check_result(rist_peer_create(context, &peer, config), "rist_peer_create");
  rist_peer_config_free2(&config);
  check_result(rist_start(context), "rist_start");
}

class RistSender final : public Sender {
 public:
  explicit RistSender(const SenderConfig& config) {
    const auto flow_id = static_cast<std::uint32_t>(2 * (config.robot_index + 1));  // Must be even.
    check_result(rist_sender_create(&context_, RIST_PROFILE_MAIN, flow_id, get_silent_logging()),
                 "rist_sender_create");
    start_context(context_, to_string(config.gateway_address));
  }

  bool poll_connection() override { return true; }
  void send_datagram(Payload payload) override {
    const rist_data_block block{.payload = payload.data(), .payload_len = payload.size()};
    rist_sender_data_write(context_, &block);
  }

 private:
  rist_ctx* context_ = nullptr;
};

class RistReceiver final : public Receiver {
 public:
  RistReceiver() {
    check_result(rist_receiver_create(&context_, RIST_PROFILE_MAIN, get_silent_logging()),
                 "rist_receiver_create");
    start_context(context_, "@" + to_string(address_));
  }

  [[nodiscard]] SocketAddress get_address() const override { return address_; }

  void receive_datagrams(DeliveryRecorder& recorder) override {
    rist_data_block* block = nullptr;
    rist_receiver_data_read2(context_, &block, kReceiveTimeout.count());
    if (block != nullptr) {
      recorder.record_delivery({static_cast<const std::byte*>(block->payload), block->payload_len});
      rist_receiver_data_block_free2(&block);
    }
  }

 private:
  process::PortReservation port_;
  SocketAddress address_ = port_.get_address();
  rist_ctx* context_ = nullptr;
};

class RistTransport final : public Transport {
 public:
  Receivers open_receivers(const std::filesystem::path& /*state_directory*/) override {
    Receivers receivers;
    receivers.push_back(std::make_unique<RistReceiver>());
    return receivers;
  }
  std::unique_ptr<Sender> open_sender(const SenderConfig& config) override {
    return std::make_unique<RistSender>(config);
  }
};

}  // namespace

std::unique_ptr<Transport> make_rist_transport(const LoadConfig& /*config*/) {
  return std::make_unique<RistTransport>();
}

}  // namespace mpdgram::bench
