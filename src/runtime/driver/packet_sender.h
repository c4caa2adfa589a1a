#pragma once

#include <functional>
#include <optional>

#include "core/endpoint/endpoint_core.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::driver {

/// Opens a socket that sends from the address of its argument. A gateway's receives nothing.
using SendSocketOpener = std::function<Result<io::UdpSocket>(const io::UdpSocket&)>;

/// Sends the packets of one socket in batches, and handles the errors.
///
/// A packet occupies its socket's send buffer until it leaves the host, which takes seconds if its
/// next hop does not answer ARP. A robot's socket has one next hop, so a full buffer drops packets.
/// A gateway's is shared by all robots, and an operator's by all gateways, so sending continues on
/// a new socket with an empty buffer.
/// The kernel's limits per neighbor and per device bound what the old ones hold.
class PacketSender {
 public:
  /// `open_send_socket` is null on a robot.
  PacketSender(std::size_t batch_capacity, SendSocketOpener open_send_socket)
      : batch_(batch_capacity), open_send_socket_(std::move(open_send_socket)) {}

  [[nodiscard]] io::SendBatch& get_batch() { return batch_; }
  /// Transmits and empties the batch, and reports oversized packets to `core`. Returns how many
  /// packets the kernel refused.
  std::size_t send_batch(io::UdpSocket& socket, endpoint::EndpointCore& core, TimePoint now);
  /// Returns why the latest of those was refused.
  [[nodiscard]] int get_error_number() const { return error_number_; }
  [[nodiscard]] bool has_send_socket() const { return send_socket_.has_value(); }
  /// Returns the new socket, if there is one. The caller must pass it to send_batch from now on.
  [[nodiscard]] std::optional<io::UdpSocket> take_send_socket() {
    return std::exchange(send_socket_, std::nullopt);
  }

 private:
  io::SendBatch batch_;
  SendSocketOpener open_send_socket_;
  std::optional<io::UdpSocket> send_socket_;
  int error_number_ = 0;
};

}  // namespace mpdgram::driver
