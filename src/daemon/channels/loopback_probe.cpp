#include "daemon/channels/loopback_probe.h"

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstring>

#include "runtime/io/native_address.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kProbeInterval = 250ms;
constexpr Duration kMinProbeInterval = 2ms;
constexpr Duration kProbeTimeout = 2ms;
/// A firewall that discards the probes would otherwise spoil the proof for datagrams.
constexpr Duration kLostProbeInterval = 60s;
/// RPS selects a core by the ports, and delivers at once if that is the current one.
constexpr int kProbeCount = 4;
constexpr Duration kLateArrivalValidity = 10s;
/// Allows for a core that leaves its interrupts to a kernel thread.
constexpr Duration kMaxLoopbackDelay = 20ms;

void send_probe(const io::UdpSocket& socket) {
  const io::NativeAddress address = io::to_native_address(socket.get_local_address());
  sendto(socket.get_descriptor(), nullptr, 0, 0, &address.generic, address.get_size());
}

bool take_probe(const io::UdpSocket& socket) {
  return recv(socket.get_descriptor(), nullptr, 0, MSG_DONTWAIT) == 0;
}

}  // namespace

void LoopbackProbe::send_probes(TimePoint now) {
  probe_time_ = now;
  for (int count = 0; count < kProbeCount && !waiting_socket_; ++count) {
    if (auto socket = io::UdpSocket::open({*parse_ip_address("127.0.0.1")})) {
      send_probe(*socket);
      if (!take_probe(*socket)) {
        waiting_socket_ = std::move(*socket);
        std::ignore = io::wait_until_readable(waiting_socket_->get_descriptor(), kProbeTimeout);
      }
    }
  }
}

Duration LoopbackProbe::measure_delay(TimePoint now, bool is_suspected) {
  const auto is_delayed = [&] { return now < late_arrival_time_ + kLateArrivalValidity; };
  const Duration interval = is_suspected && !is_delayed() ? kMinProbeInterval : kProbeInterval;
  if (now >= probe_time_ + (waiting_socket_ ? kLostProbeInterval : interval)) {
    waiting_socket_.reset();
    send_probes(now);
  }
  if (waiting_socket_ && take_probe(*waiting_socket_)) {
    late_arrival_time_ = now;
    waiting_socket_.reset();
  }
  return is_delayed() ? kMaxLoopbackDelay : Duration::zero();
}

std::optional<std::uint32_t> find_arrival_interface(SocketAddress address) {
  address.port = 0;
  const auto socket = io::UdpSocket::open({address});
  if (!socket) {
    return std::nullopt;
  }
  const bool is_ipv6 = address.family == AddressFamily::ipv6;
  const int level = is_ipv6 ? SOL_IPV6 : SOL_IP;
  const int is_enabled = 1;
  setsockopt(socket->get_descriptor(), level, is_ipv6 ? IPV6_RECVPKTINFO : IP_PKTINFO, &is_enabled,
             sizeof(is_enabled));
  send_probe(*socket);
  alignas(cmsghdr) std::array<std::byte, 256> controls{};
  msghdr header{.msg_control = controls.data(), .msg_controllen = controls.size()};
  if (recvmsg(socket->get_descriptor(), &header, MSG_DONTWAIT) != 0) {
    return std::nullopt;
  }
  const int type = is_ipv6 ? IPV6_PKTINFO : IP_PKTINFO;
  const std::size_t offset =
      is_ipv6 ? offsetof(in6_pktinfo, ipi6_ifindex) : offsetof(in_pktinfo, ipi_ifindex);
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) {
      std::uint32_t index = 0;
      std::memcpy(&index, CMSG_DATA(control) + offset, sizeof(index));
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace mpdgram::daemon
