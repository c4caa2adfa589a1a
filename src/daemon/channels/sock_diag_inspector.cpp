#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>

#include <cstring>
#include <map>

#include "base/duration_math.h"
#include "base/error.h"
#include "daemon/channels/socket_inspector.h"
#include "runtime/io/native_address.h"
#include "runtime/io/network_state.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint32_t kLoopbackInterfaceIndex = 1;
constexpr Duration kInterfaceLookupInterval = 10s;

int read_memory_attribute(const nlattr* attribute, void* output) {
  if (mnl_attr_get_type(attribute) == INET_DIAG_SKMEMINFO) {
    const auto* values = static_cast<const std::uint32_t*>(mnl_attr_get_payload(attribute));
    SocketSample& sample = *static_cast<SocketSample*>(output);
    sample.queue_size = values[SK_MEMINFO_RMEM_ALLOC];
    sample.max_queue_size = values[SK_MEMINFO_RCVBUF];
    sample.drop_count = values[SK_MEMINFO_DROPS];
  }
  return MNL_CB_OK;
}

class SockDiagInspector final : public SocketInspector {
 public:
  explicit SockDiagInspector(io::NetlinkSocket socket) : socket_(std::move(socket)) {}

  std::optional<SocketSample> find_socket(const SocketAddress& source,
                                          const SocketAddress& destination,
                                          Duration /*max_age*/) override {
    nlmsghdr* const message = mnl_nlmsg_put_header(buffer_.data());
    message->nlmsg_type = SOCK_DIAG_BY_FAMILY;
    message->nlmsg_flags = NLM_F_REQUEST;
    auto& request = *static_cast<inet_diag_req_v2*>(
        mnl_nlmsg_put_extra_header(message, sizeof(inet_diag_req_v2)));
    request.sdiag_family = io::to_native_family(destination.family);
    request.sdiag_protocol = IPPROTO_UDP;
    request.idiag_ext = 1U << (INET_DIAG_SKMEMINFO - 1U);
    request.idiag_states = ~0U;
    // Unlike for TCP, source and destination are those of an arriving datagram.
    request.id = {.idiag_sport = htons(source.port),
                  .idiag_dport = htons(destination.port),
                  .idiag_if = find_interface({destination.ip, 0, destination.family}),
                  .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
    std::memcpy(request.id.idiag_src, source.ip.data(), source.ip.size());
    std::memcpy(request.id.idiag_dst, destination.ip.data(), destination.ip.size());
    // The kernel answers within the send call.
    if (mnl_socket_sendto(socket_.get(), message, message->nlmsg_len) < 0 ||
        mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()) <= 0 ||
        message->nlmsg_type != SOCK_DIAG_BY_FAMILY) {
      return std::nullopt;
    }
    const auto& answer = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(message));
    SocketSample sample{.inode = answer.idiag_inode};
    std::memcpy(&sample.cookie, answer.id.idiag_cookie, sizeof(sample.cookie));
    mnl_attr_parse(message, sizeof(answer), read_memory_attribute, &sample);
    return sample;
  }

  [[nodiscard]] Duration get_sample_interval() const override { return kMinSampleInterval; }

 private:
  struct ArrivalInterface {
    std::uint32_t index = kLoopbackInterfaceIndex;
    TimePoint lookup_time = kDistantPast;
  };

  /// A socket with SO_BINDTODEVICE is found only by a lookup for the interface of `address`.
  [[nodiscard]] std::uint32_t find_interface(const SocketAddress& address) {
    if (io::is_loopback(address)) {
      return kLoopbackInterfaceIndex;
    }
    auto& [index, lookup_time] = interfaces_[address];
    if (const TimePoint now = io::read_host_time(); now >= lookup_time + kInterfaceLookupInterval) {
      lookup_time = now;
      for (const auto& interface : io::list_interfaces().value_or(std::vector<io::Interface>{})) {
        index = std::ranges::count(interface.addresses, address) > 0 ? interface.index : index;
      }
    }
    return index;
  }

  io::NetlinkSocket socket_;
  std::map<SocketAddress, ArrivalInterface> interfaces_;
  alignas(nlmsghdr) std::array<std::byte, 1024> buffer_{};
};

}  // namespace

Result<std::unique_ptr<SocketInspector>> open_sock_diag_inspector() {
  io::NetlinkSocket socket{mnl_socket_open2(NETLINK_SOCK_DIAG, SOCK_CLOEXEC | SOCK_NONBLOCK),
                           mnl_socket_close};
  if (!socket) {
    return io::make_system_error("cannot open a sock_diag netlink socket");
  }
  auto inspector = std::make_unique<SockDiagInspector>(std::move(socket));
  // The answer of a kernel without udp_diag is that no such socket exists.
  const auto probe = io::UdpSocket::open({.local_address = *parse_ip_address("127.0.0.1")});
  if (!probe ||
      !inspector->find_socket(probe->get_local_address(), probe->get_local_address(), {})) {
    return make_error(ErrorCode::system, "sock_diag does not report UDP sockets");
  }
  return inspector;
}

}  // namespace mpdgram::daemon
