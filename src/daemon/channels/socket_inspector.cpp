#include "daemon/channels/socket_inspector.h"

#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>

#include <cstring>

#include "runtime/io/file_descriptor.h"
#include "runtime/io/native_address.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint32_t kLoopbackInterfaceIndex = 1;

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

}  // namespace

Result<SocketInspector> SocketInspector::open() {
  io::NetlinkSocket socket{mnl_socket_open2(NETLINK_SOCK_DIAG, SOCK_CLOEXEC | SOCK_NONBLOCK),
                           mnl_socket_close};
  if (!socket) {
    return io::make_system_error("cannot open a sock_diag netlink socket");
  }
  return SocketInspector{std::move(socket)};
}

std::optional<SocketSample> SocketInspector::find_socket(const SocketAddress& source,
                                                         const SocketAddress& destination) {
  std::array<std::uint32_t, 256> buffer{};
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer.data());
  message->nlmsg_type = SOCK_DIAG_BY_FAMILY;
  message->nlmsg_flags = NLM_F_REQUEST;
  auto& request = *static_cast<inet_diag_req_v2*>(
      mnl_nlmsg_put_extra_header(message, sizeof(inet_diag_req_v2)));
  request.sdiag_family = io::to_native_family(destination.family);
  request.sdiag_protocol = IPPROTO_UDP;
  request.idiag_ext = 1U << (INET_DIAG_SKMEMINFO - 1U);
  // Unlike for TCP, source and destination are those of an arriving datagram.
  request.id = {.idiag_sport = htons(source.port),
                .idiag_dport = htons(destination.port),
                .idiag_if = kLoopbackInterfaceIndex,
                .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  std::memcpy(request.id.idiag_src, source.ip.data(), source.ip.size());
  std::memcpy(request.id.idiag_dst, destination.ip.data(), destination.ip.size());

  // The kernel answers within the send call.
  if (mnl_socket_sendto(socket_.get(), message, message->nlmsg_len) < 0 ||
      mnl_socket_recvfrom(socket_.get(), buffer.data(), sizeof(buffer)) <= 0 ||
      message->nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  const auto& answer = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(message));
  SocketSample sample;
  std::memcpy(&sample.cookie, answer.id.idiag_cookie, sizeof(sample.cookie));
  mnl_attr_parse(message, sizeof(answer), read_memory_attribute, &sample);
  return sample;
}

}  // namespace mpdgram::daemon
