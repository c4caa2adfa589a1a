#include <thread>

#include "core/crypto/packet_key.h"
#include "core/endpoint/tick_policy.h"
#include "core/wire/packet.h"
#include "lab/bench/transport.h"
#include "runtime/driver/worker_sockets.h"
#include "runtime/io/poller.h"

namespace mpdgram::bench {
namespace {

// The sizes of the protocol's usual headers.
constexpr std::size_t kDataHeaderSize = 52;
constexpr std::size_t kFeedbackHeaderSize = 56;

/// The start of a packet. The other header bytes are zero, except those that steer it to a worker.
struct BareHeader {
  std::uint32_t subflow_index = 0;  ///< Within the worker.
  std::uint32_t packet_number = 0;
};

crypto::PacketKey make_key(std::size_t subflow_index, crypto::Role sender) {
  return {crypto::ConnectionSecret{}, subflow_index, sender};
}

class BareSender final : public Sender {
 public:
  BareSender(const SenderConfig& config, std::size_t worker_count)
      : gateway_address_(config.gateway_address), poller_(get_or_throw(io::Poller::open())) {
    packet_[wire::kPacketTypeOffset] = static_cast<std::byte>(wire::PacketType::data) << 1U;
    packet_[wire::get_steering_byte_offset(wire::PacketType::data)] =
        static_cast<std::byte>(config.robot_index % worker_count);
    for (std::size_t path = 0; path < kPathCount; ++path) {
      const auto index =
          static_cast<std::uint32_t>(config.robot_index / worker_count * kPathCount + path);
      subflows_.push_back({make_key(index, crypto::Role::robot),
                           {index},
                           get_or_throw(io::UdpSocket::open({kLoopback}))});
      get_or_throw(poller_.add_descriptor(subflows_.back().socket.get_descriptor(), path));
    }
  }

  [[nodiscard]] int get_descriptor() const override { return poller_.get_descriptor(); }
  void process_input() override {
    for (const std::uint64_t path : poller_.wait_for_events(Duration::zero())) {
      static_cast<void>(subflows_[path].socket.receive(batch_));
    }
  }
  bool poll_connection() override { return true; }

  void send_datagram(Payload payload) override {
    Subflow& subflow = subflows_[send_count_++ % kPathCount];
    ++subflow.header.packet_number;
    const auto packet =
        std::span{packet_}.first(kDataHeaderSize + payload.size() + crypto::kTagSize);
    std::memcpy(packet.data(), &subflow.header, sizeof(subflow.header));
    std::ranges::copy(payload, packet.begin() + kDataHeaderSize);
    subflow.key.seal_packet(subflow.header.packet_number, packet, kDataHeaderSize);
    subflow.socket.send_to(gateway_address_, packet);
  }

 private:
  struct Subflow {
    crypto::PacketKey key;
    BareHeader header;
    io::UdpSocket socket;
  };

  SocketAddress gateway_address_;
  io::Poller poller_;
  io::ReceiveBatch batch_{8};
  std::vector<Subflow> subflows_;
  std::array<std::byte, kMaxPacketSize> packet_{};
  std::size_t send_count_ = 0;
};

class BareReceiver final : public Receiver {
 public:
  BareReceiver(io::UdpSocket socket, const LoadConfig& config)
      : socket_(std::move(socket)), feedback_ratio_(config.feedback_ratio) {
    const std::size_t subflow_count = (config.robot_count / config.worker_count + 1) * kPathCount;
    for (std::size_t index = 0; index < subflow_count; ++index) {
      receive_keys_.push_back(make_key(index, crypto::Role::robot));
      send_keys_.push_back(make_key(index, crypto::Role::gateway));
    }
  }

  [[nodiscard]] SocketAddress get_address() const override { return socket_.get_local_address(); }

  void receive_datagrams(DeliveryRecorder& recorder) override {
    std::this_thread::sleep_for(next_tick_ - io::read_host_time());
    next_tick_ = io::read_host_time() + endpoint::TickPolicy::kTickInterval;
    do {
      for (const ReceivedPacket& packet : socket_.receive(receive_batch_)) {
        handle_packet(packet, recorder);
      }
    } while (receive_batch_.is_full() && io::read_host_time() < next_tick_);
    socket_.send(send_batch_);
  }

  PacketCounters get_counters() override {
    counters_.dropped_by_socket = socket_.get_receive_drop_count();
    return counters_;
  }

 private:
  void handle_packet(const ReceivedPacket& packet, DeliveryRecorder& recorder) {
    BareHeader header;
    std::memcpy(&header, packet.bytes.data(), sizeof(header));
    if (header.subflow_index >= receive_keys_.size() ||
        !receive_keys_[header.subflow_index].open_packet(header.packet_number, packet.bytes,
                                                         kDataHeaderSize)) {
      return;
    }
    recorder.record_delivery(packet.bytes.subspan(kDataHeaderSize));
    ++counters_.received;
    while (counters_.sent < counters_.received * feedback_ratio_) {
      const auto feedback = send_batch_.get_buffer().first(kFeedbackHeaderSize + crypto::kTagSize);
      send_keys_[header.subflow_index].seal_packet(++counters_.sent, feedback, kFeedbackHeaderSize);
      send_batch_.commit_packet(packet.route, feedback.size());
      if (send_batch_.is_full()) {
        socket_.send(send_batch_);
      }
    }
  }

  io::UdpSocket socket_;
  double feedback_ratio_;
  std::vector<crypto::PacketKey> receive_keys_;
  std::vector<crypto::PacketKey> send_keys_;
  io::ReceiveBatch receive_batch_ =
      io::ReceiveBatch::make_for_coalescing(io::kDefaultBatchCapacity);
  io::SendBatch send_batch_;
  PacketCounters counters_;
  TimePoint next_tick_;
};

class BareTransport final : public Transport {
 public:
  explicit BareTransport(LoadConfig config) : config_(std::move(config)) {}

  Receivers open_receivers(const std::filesystem::path& /*state_directory*/) override {
    return make_receivers<BareReceiver>(
        get_or_throw(driver::open_worker_sockets(kLoopback, config_.worker_count)), config_);
  }

  std::unique_ptr<Sender> open_sender(const SenderConfig& sender) override {
    return std::make_unique<BareSender>(sender, config_.worker_count);
  }

 private:
  LoadConfig config_;
};

}  // namespace

std::unique_ptr<Transport> make_bare_transport(const LoadConfig& config) {
  return std::make_unique<BareTransport>(config);
}

}  // namespace mpdgram::bench
