// Feeds control messages, as authenticated peers can send them, to a robot's lease, a gateway's
// relay and an operator. Each step of the input is an action byte, a length byte and a message.

#include <cstdlib>

#include "core/wire/byte_io.h"
#include "takeover/lease/lease_server.h"
#include "takeover/offline_robot.h"
#include "takeover/operator/operator_station.h"
#include "takeover/relay/relay.h"
#include "takeover/relay/robot_directory.h"

namespace mpdgram::takeover {
namespace {

void require(bool condition) {
  if (!condition) {
    std::abort();
  }
}

class CheckingHost final : public Host {
 public:
  explicit CheckingHost(std::function<void(const Delivery&)> check_delivery)
      : check_delivery_(std::move(check_delivery)) {}

  [[nodiscard]] ChannelSet get_read_channels(PeerId /*peer*/) const override {
    return ChannelSet{}.set();
  }
  void write_delivery(const Delivery& delivery, std::string_view /*sender_name*/) override {
    check_delivery_(delivery);
  }
  void write_event(const Event& /*event*/, std::string_view /*peer_name*/) override {}
  void count_drops(HostDropReason /*reason*/, std::uint64_t /*count*/) override {}
  void write_log(LogLevel /*level*/, const LogStatement& statement,
                 fmt::format_args arguments) override {
    require(fmt::vformat(statement.format, arguments).find('\n') == std::string::npos);
  }

 private:
  std::function<void(const Delivery&)> check_delivery_;
};

const std::vector<Peer>& get_peers() {
  static const std::vector<Peer> peers{
      {"r", derive_public_key(make_key(1))},
      {"o", derive_public_key(make_key(2)), PeerRole::operator_station},
      {"s", derive_public_key(make_key(3)), PeerRole::supervisor}};
  return peers;
}

class Harness final : WorkerBus {
 public:
  Harness() {
    require(client_.set_observing(PeerId{}, "r", true).has_value());
    client_.acquire_lease(PeerId{}, "r", LeaseId{1});
  }

  void run_step(std::uint8_t action, Payload bytes) {
    constexpr unsigned kTargetCount = 8;
    const unsigned target = action % kTargetCount;
    const unsigned argument = action / kTargetCount;
    Delivery delivery{{},   epoch_, ++sequence_, kControlChannel, now_, now_ + kDefaultLifetime,
                      bytes};
    delivery.ends_batch = argument % 2 == 0;
    if (target < get_peers().size()) {
      delivery.peer = PeerId{target};
      require(!relay_.handle_delivery(get_peers()[target].role, delivery));
    } else if (target == 3) {
      delivery.channel = argument;
      delivery.relay_header = bytes;
      (void)relay_.handle_delivery(PeerRole::robot, delivery);
    } else if (target == 4) {
      server_.handle_delivery(delivery);
    } else if (target == 5) {
      client_.handle_delivery(delivery);
      (void)client_.send_commands(PeerId{}, {&bytes, 1}, {.token = 1});
    } else if (target == 6) {
      reconnect_peers();
    } else {
      advance_time(argument * kTickInterval);
    }
    relay_.send_notices();
    while (!messages_.empty()) {
      relay_.handle_messages(std::exchange(messages_, {}));
    }
  }

 private:
  void reconnect_peers() {
    const Event event{{}, ++epoch_, Connected{}};
    server_.handle_event(event);
    client_.handle_event(event);
    for (std::uint32_t index = 0; index < get_peers().size(); ++index) {
      relay_.handle_event(get_peers()[index].role, {PeerId{index}, epoch_, Connected{}});
    }
  }

  void advance_time(Duration duration) {
    now_ += duration;
    server_.handle_tick(now_);
    relay_.handle_tick(now_);
    client_.handle_timeout(now_);
    client_.handle_tick(now_);
  }

  [[nodiscard]] std::size_t get_worker_index() const override { return 0; }
  void access_directory(const std::function<void(RobotDirectory&)>& operation) override {
    operation(directory_);
  }
  [[nodiscard]] bool post_message(std::size_t worker_index, const RelayMessage& message,
                                  std::size_t /*capacity*/) override {
    require(worker_index == 0);
    messages_.push_back(message);
    return true;
  }

  TimePoint now_{std::chrono::hours{1}};
  Epoch epoch_ = 1;
  SequenceNumber sequence_ = 0;
  std::vector<RelayMessage> messages_;
  RobotDirectory directory_;
  SeededRandomSource random_{1};
  OfflineRobot robot_{now_};
  OfflineStation station_{now_};
  std::unique_ptr<gateway::GatewayCore> gateway_core_ =
      gateway::make_gateway_core(now_, {{make_key(4)}, get_peers()}, random_).value();
  std::unique_ptr<api::InternalGateway> gateway_ =
      api::make_gateway_adapter(*gateway_core_, {}, std::make_unique<OfflineDriver>(now_));

  CheckingHost robot_host_{
      [this](const Delivery& /*command*/) { require(!server_.get_holder_name().empty()); }};
  CheckingHost gateway_host_{[](const Delivery& /*delivery*/) { require(false); }};
  std::optional<std::pair<Epoch, SequenceNumber>> stream_position_;
  CheckingHost operator_host_{[this](const Delivery& delivery) {
    const std::pair position{delivery.epoch, delivery.sequence};
    require(std::exchange(stream_position_, position) < position);
  }};
  LeaseServer server_{
      {.store_lease = [](const auto& /*grant*/) {}}, robot_.get_endpoint(), robot_host_};
  Relay relay_{*gateway_, *this, gateway_host_};
  OperatorStation client_{{}, station_.get_endpoint(), operator_host_};
};

void check_encoding(Payload bytes) {
  if (const auto message = decode_control_message(bytes)) {
    const EncodedMessage encoded = encode_control_message(*message);
    require(encode_control_message(decode_control_message(encoded).value()) == encoded);
  }
}

}  // namespace
}  // namespace mpdgram::takeover

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  mpdgram::wire::ByteReader reader{std::as_bytes(std::span{data, size})};
  mpdgram::takeover::Harness harness;
  while (reader.get_remaining_size() > 0 && !reader.has_failed()) {
    const auto action = reader.read_integer<std::uint8_t>();
    const mpdgram::Payload bytes = reader.read_bytes(reader.read_integer<std::uint8_t>());
    mpdgram::takeover::check_encoding(bytes);
    harness.run_step(action, bytes);
  }
  return 0;
}
