#pragma once

// The peers get the gateway's sockets, batches and tick. They have one path per robot, AES-128-GCM,
// no reorder buffer and no log, all of which costs them less.

#include <thread>

#include "core/endpoint/tick_policy.h"
#include "lab/bench/transport.h"
#include "runtime/driver/worker_sockets.h"
#include "runtime/io/poller.h"

namespace mpdgram::bench {

/// QUIC DATAGRAM frames (RFC 9221), by ngtcp2 and GnuTLS.
[[nodiscard]] std::unique_ptr<Transport> make_quic_transport(const LoadConfig& config);
/// SRTP (RFC 7714), by libsrtp2.
[[nodiscard]] std::unique_ptr<Transport> make_srtp_transport(const LoadConfig& config);

/// The socket of one robot.
class PeerSender : public Sender {
 public:
  [[nodiscard]] int get_descriptor() const final { return socket.get_descriptor(); }

 protected:
  io::UdpSocket socket = get_or_throw(io::UdpSocket::open({kLoopback}));
  io::ReceiveBatch input{8};
};

/// Reads and sends in batches, as a gateway's worker does.
class PeerReceiver : public Receiver {
 public:
  explicit PeerReceiver(io::UdpSocket socket) : socket_(std::move(socket)) {}

  [[nodiscard]] SocketAddress get_address() const final { return socket_.get_local_address(); }

  void receive_datagrams(DeliveryRecorder& recorder) final {
    if (!tick_policy_.is_ticking()) {
      io::wait_until_readable(socket_.get_descriptor(), kReceiveTimeout);
    } else if (!input_.is_full()) {
      std::this_thread::sleep_for(tick_policy_.get_next_tick() - io::read_host_time());
    }
    const std::span<ReceivedPacket> packets = socket_.receive(input_);
    const TimePoint now = io::read_host_time();
    tick_policy_.handle_read(now, packets.size());
    counters_.received += packets.size();
    for (const ReceivedPacket& packet : packets) {
      handle_packet(now, packet, recorder);
    }
    send_feedback(now);
    socket_.send(output_);
  }

  PacketCounters get_counters() final {
    counters_.dropped_by_socket = socket_.get_receive_drop_count();
    return counters_;
  }

 protected:
  virtual void handle_packet(TimePoint now, const ReceivedPacket& packet,
                             DeliveryRecorder& recorder) = 0;
  /// Follows each read.
  virtual void send_feedback(TimePoint /*now*/) {}

  /// Returns the storage of the next packet, which commit_packet adds to the batch.
  [[nodiscard]] std::span<std::byte> get_buffer() { return output_.get_buffer(); }
  void commit_packet(const Route& route, std::size_t size) {
    output_.commit_packet(route, size);
    ++counters_.sent;
    if (output_.is_full()) {
      socket_.send(output_);
    }
  }

 private:
  io::UdpSocket socket_;
  io::ReceiveBatch input_ = io::ReceiveBatch::make_for_coalescing(io::kDefaultBatchCapacity);
  io::SendBatch output_;
  endpoint::TickPolicy tick_policy_{io::read_host_time()};
  PacketCounters counters_;
};

template <typename SenderType, typename ReceiverType>
class PeerTransport final : public Transport {
 public:
  Receivers open_receivers(const std::filesystem::path& /*state_directory*/) override {
    return make_receivers<ReceiverType>(get_or_throw(driver::open_worker_sockets(kLoopback, 1)));
  }
  std::unique_ptr<Sender> open_sender(const SenderConfig& config) override {
    return std::make_unique<SenderType>(config);
  }
};

}  // namespace mpdgram::bench
