#include "runtime/driver/packet_sender.h"

namespace mpdgram::driver {

std::size_t PacketSender::send_batch(io::UdpSocket& socket, endpoint::EndpointCore& core,
                                     TimePoint now) {
  std::size_t refused_count = 0;
  const std::byte* retried_packet = nullptr;
  while (true) {
    io::UdpSocket& current_socket = send_socket_ ? *send_socket_ : socket;
    const int error_number = current_socket.send_until_error(batch_);
    if (error_number == 0) {
      return refused_count;
    }
    // A first failure may report an ICMP message about an earlier packet.
    const std::span<const std::byte> packet = batch_.get_first_packet();
    if (std::exchange(retried_packet, packet.data()) != packet.data()) {
      if (error_number == EAGAIN && open_send_socket_) {
        (void)open_send_socket_(socket).map(
            [this](io::UdpSocket opened) { send_socket_ = std::move(opened); });
      }
      continue;
    }
    if (error_number == EMSGSIZE) {
      if (const auto mtu = current_socket.query_interface_mtu(batch_)) {
        core.handle_packet_too_big(now, {.bytes = packet, .mtu = *mtu, .is_local = true});
      }
    }
    batch_.drop_first_packet();
    error_number_ = error_number;
    ++refused_count;
  }
}

}  // namespace mpdgram::driver
