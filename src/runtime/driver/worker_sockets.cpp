#include "runtime/driver/worker_sockets.h"

#include <linux/filter.h>

#include "base/error.h"
#include "core/gateway/gateway_core.h"
#include "core/wire/packet.h"

namespace mpdgram::driver {
namespace {

constexpr int kWorkerSendBufferSize = 4 << 20;

/// Returns select_worker as a classic BPF program, in which offset 0 is the first byte of the UDP
/// payload. A load past the end of the packet selects socket 0.
std::vector<sock_filter> make_steering_program(std::size_t worker_count) {
  std::vector<sock_filter> program;
  const auto append = [&program](unsigned code, std::size_t operand, std::uint8_t false_skip = 0) {
    program.push_back({.code = static_cast<std::uint16_t>(code),
                       .jf = false_skip,
                       .k = static_cast<std::uint32_t>(operand)});
  };
  append(BPF_LD | BPF_B | BPF_ABS, wire::kPacketTypeOffset);
  append(BPF_ALU | BPF_RSH | BPF_K, 1);
  append(BPF_ALU | BPF_AND | BPF_K, 0x0F);
  for (unsigned type = 0; type <= static_cast<unsigned>(wire::PacketType::sync_ack); ++type) {
    append(BPF_JMP | BPF_JEQ | BPF_K, type, 1);
    append(BPF_LDX | BPF_IMM, wire::get_steering_byte_offset(static_cast<wire::PacketType>(type)));
  }
  append(BPF_LD | BPF_B | BPF_IND, 0);
  append(BPF_ALU | BPF_MOD | BPF_K, worker_count);
  append(BPF_RET | BPF_A, 0);
  return program;
}

template <typename Value>
Result<void> set_group_option(const io::UdpSocket& socket, int name, const Value& value) {
  if (setsockopt(socket.get_descriptor(), SOL_SOCKET, name, &value, sizeof(value)) != 0) {
    return io::make_system_error("cannot share the UDP port between workers");
  }
  return {};
}

Result<io::UdpSocket> open_gateway_socket(const SocketAddress& address, std::uint8_t dscp,
                                          bool reuses_port) {
  return io::UdpSocket::open({.local_address = address,
                              .receive_buffer_size = kWorkerReceiveBufferSize,
                              .send_buffer_size = kWorkerSendBufferSize,
                              .reuses_port = reuses_port,
                              .reports_destination = true,
                              .arrival_bias = io::ArrivalBias::later,
                              .accepts_coalesced = true,
                              .dscp = dscp});
}

}  // namespace

std::size_t select_worker(std::span<const std::byte> packet, std::size_t worker_count) {
  if (packet.size() <= wire::kPacketTypeOffset) {
    return 0;
  }
  const auto type = static_cast<wire::PacketType>(
      (std::to_integer<unsigned>(packet[wire::kPacketTypeOffset]) >> 1U) & 0x0FU);
  const std::size_t offset =
      type <= wire::PacketType::sync_ack ? wire::get_steering_byte_offset(type) : 0;
  return offset < packet.size() ? std::to_integer<std::size_t>(packet[offset]) % worker_count : 0;
}

Result<std::vector<io::UdpSocket>> open_worker_sockets(const SocketAddress& address,
                                                       std::size_t worker_count,
                                                       std::uint8_t dscp) {
  if (worker_count == 0 || worker_count > gateway::kMaxWorkerCount) {
    return make_error("worker count {} is not between 1 and {}", worker_count,
                      gateway::kMaxWorkerCount);
  }
  std::vector<io::UdpSocket> sockets;
  while (sockets.size() < worker_count) {
    // The first socket is bound without SO_REUSEPORT, so it cannot join another gateway's group.
    auto socket = sockets.empty() ? open_gateway_socket(address, dscp, false)
                                  : open_group_socket(sockets.front(), worker_count, dscp);
    if (!socket) {
      return tl::unexpected{socket.error()};
    }
    sockets.push_back(std::move(*socket));
  }
  return sockets;
}

Result<io::UdpSocket> open_group_socket(const io::UdpSocket& member, std::size_t worker_count,
                                        std::uint8_t dscp) {
  return set_group_option(member, SO_REUSEPORT, 1)
      .and_then([&] { return open_gateway_socket(member.get_local_address(), dscp, true); })
      .and_then([&](io::UdpSocket socket) {
        std::vector<sock_filter> program = make_steering_program(worker_count);
        const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
        return set_group_option(member, SO_ATTACH_REUSEPORT_CBPF, filter).map([&socket] {
          return std::move(socket);
        });
      });
}

}  // namespace mpdgram::driver
