#include <libmnl/libmnl.h>
#include <linux/filter.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>

#include <cstddef>
#include <cstring>
#include <map>
#include <span>

#include "base/duration_math.h"
#include "base/error.h"
#include "daemon/channels/loopback_probe.h"
#include "daemon/channels/socket_inspector.h"
#include "runtime/io/clock.h"
#include "runtime/io/native_address.h"
#include "runtime/io/network_state.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint32_t kLoopbackInterfaceIndex = 1;
constexpr Duration kInterfaceProbeInterval = 10s;
/// The kernel fills no more than the largest buffer that a receive call has offered.
constexpr std::size_t kDumpBufferSize = 8192;

int read_memory_attribute(const nlattr* attribute, void* output) {
  if (mnl_attr_get_type(attribute) == INET_DIAG_SKMEMINFO) {
    const auto* values = static_cast<const std::uint32_t*>(mnl_attr_get_payload(attribute));
    SocketSample& sample = *static_cast<SocketSample*>(output);
    sample.queue_size = values[SK_MEMINFO_RMEM_ALLOC];
    sample.max_queue_size = values[SK_MEMINFO_RCVBUF];
    sample.drop_count = values[SK_MEMINFO_DROPS];
    // A socket keeps one page of the memory that the kernel reserved for its first datagram.
    sample.may_have_received = sample.queue_size > 0 || values[SK_MEMINFO_FWD_ALLOC] > 0;
  }
  return MNL_CB_OK;
}

SocketAddress read_diag_address(int family, const void* ip, std::uint16_t port) {
  io::NativeAddress native{};
  if (family == AF_INET) {
    native.ipv4 = {AF_INET, port};
    std::memcpy(&native.ipv4.sin_addr, ip, sizeof(in_addr));
  } else {
    native.ipv6 = {AF_INET6, port};
    std::memcpy(&native.ipv6.sin6_addr, ip, sizeof(in6_addr));
  }
  return io::from_native_address(native);
}

ListedSocket parse_answer(const nlmsghdr* message) {
  const auto& answer = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(message));
  ListedSocket socket{
      read_diag_address(answer.idiag_family, answer.id.idiag_src, answer.id.idiag_sport),
      read_diag_address(answer.idiag_family, answer.id.idiag_dst, answer.id.idiag_dport)};
  std::memcpy(&socket.sample.cookie, answer.id.idiag_cookie, sizeof(socket.sample.cookie));
  mnl_attr_parse(message, sizeof(answer), read_memory_attribute, &socket.sample);
  return socket;
}

int append_answer(const nlmsghdr* message, void* output) {
  static_cast<std::vector<ListedSocket>*>(output)->push_back(parse_answer(message));
  return MNL_CB_OK;
}

io::NetlinkSocket open_diag_socket() {
  return {mnl_socket_open2(NETLINK_SOCK_DIAG, SOCK_CLOEXEC | SOCK_NONBLOCK), mnl_socket_close};
}

/// Makes `socket` receive a message for each UDP socket of `ports` that the kernel destroys.
bool subscribe_to_closures(mnl_socket* socket, PortRange ports) {
  std::array<sock_filter, 5> instructions{
      {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, sizeof(nlmsghdr) + offsetof(inet_diag_msg, id)),
       BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, ports.first, 0, 2),
       BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, ports.last, 1, 0), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
       BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  constexpr unsigned kGroups =
      (1U << (SKNLGRP_INET_UDP_DESTROY - 1U)) | (1U << (SKNLGRP_INET6_UDP_DESTROY - 1U));
  return setsockopt(mnl_socket_get_fd(socket), SOL_SOCKET, SO_ATTACH_FILTER, &program,
                    sizeof(program)) == 0 &&
         mnl_socket_bind(socket, kGroups, static_cast<pid_t>(mnl_socket_get_portid(socket))) == 0;
}

class SockDiagInspector final : public SocketInspector {
 public:
  explicit SockDiagInspector(io::NetlinkSocket socket) : socket_(std::move(socket)) {}

  std::optional<SocketSample> find_socket(const SocketAddress& source,
                                          const SocketAddress& destination,
                                          Duration max_age) override;
  std::optional<std::vector<ListedSocket>> list_sockets(PortRange ports) override;
  [[nodiscard]] Duration get_sample_interval() const override { return kMinSampleInterval; }
  std::optional<std::vector<ListedSocket>> poll_closed_sockets(PortRange ports) override;
  [[nodiscard]] std::unique_ptr<SocketInspector> open_copy() const override {
    io::NetlinkSocket socket = open_diag_socket();
    return socket ? std::make_unique<SockDiagInspector>(std::move(socket)) : nullptr;
  }
  /// Enables SocketSample::may_have_received if a datagram that `probe` reads leaves that trace.
  void detect_receive_trace(const io::UdpSocket& probe);

 private:
  /// A socket with SO_BINDTODEVICE is found only by a lookup for that interface.
  struct ArrivalInterface {
    std::uint32_t index = kLoopbackInterfaceIndex;
    TimePoint probe_time = kDistantPast;
  };

  [[nodiscard]] std::optional<SocketSample> look_up_socket(const SocketAddress& source,
                                                           const SocketAddress& destination,
                                                           std::uint32_t interface_index);
  /// Looks up `id`, or lists the sockets that pass `filter` if that is not empty. The kernel
  /// answers within the call. Returns false after an error.
  [[nodiscard]] bool send_request(AddressFamily family, const inet_diag_sockid& id,
                                  std::span<const inet_diag_bc_op> filter = {});

  io::NetlinkSocket socket_;
  io::NetlinkSocket closure_socket_{nullptr, mnl_socket_close};
  std::optional<PortRange> closure_ports_;  ///< Those to which `closure_socket_` has subscribed.
  std::map<SocketAddress, ArrivalInterface> interfaces_;  ///< By local address, with port 0.
  bool has_receive_trace_ = true;
  alignas(nlmsghdr) std::array<std::byte, kDumpBufferSize> buffer_{};
};

bool SockDiagInspector::send_request(AddressFamily family, const inet_diag_sockid& id,
                                     std::span<const inet_diag_bc_op> filter) {
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer_.data());
  message->nlmsg_type = SOCK_DIAG_BY_FAMILY;
  message->nlmsg_flags = NLM_F_REQUEST | (filter.empty() ? 0 : NLM_F_DUMP);
  auto& request = *static_cast<inet_diag_req_v2*>(
      mnl_nlmsg_put_extra_header(message, sizeof(inet_diag_req_v2)));
  request.sdiag_family = io::to_native_family(family);
  request.sdiag_protocol = IPPROTO_UDP;
  request.idiag_ext = 1U << (INET_DIAG_SKMEMINFO - 1U);
  request.idiag_states = ~0U;
  request.id = id;
  if (!filter.empty()) {
    mnl_attr_put(message, INET_DIAG_REQ_BYTECODE, filter.size_bytes(), filter.data());
  }
  return mnl_socket_sendto(socket_.get(), message, message->nlmsg_len) >= 0;
}

std::optional<SocketSample> SockDiagInspector::find_socket(const SocketAddress& source,
                                                           const SocketAddress& destination,
                                                           Duration /*max_age*/) {
  if (io::is_loopback(destination)) {
    return look_up_socket(source, destination, kLoopbackInterfaceIndex);
  }
  auto& [index, probe_time] = interfaces_[{destination.ip, 0, destination.family}];
  auto sample = look_up_socket(source, destination, index);
  if (!sample && io::read_host_time() >= probe_time + kInterfaceProbeInterval) {
    probe_time = io::read_host_time();
    index = find_arrival_interface(destination).value_or(index);
    sample = look_up_socket(source, destination, index);
  }
  return sample;
}

std::optional<SocketSample> SockDiagInspector::look_up_socket(const SocketAddress& source,
                                                              const SocketAddress& destination,
                                                              std::uint32_t interface_index) {
  // Unlike for TCP, source and destination are those of an arriving datagram.
  inet_diag_sockid id{.idiag_sport = htons(source.port),
                      .idiag_dport = htons(destination.port),
                      .idiag_if = interface_index,
                      .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  std::memcpy(id.idiag_src, source.ip.data(), source.ip.size());
  std::memcpy(id.idiag_dst, destination.ip.data(), destination.ip.size());
  const auto* const message = reinterpret_cast<const nlmsghdr*>(buffer_.data());
  if (!send_request(destination.family, id) ||
      mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()) <= 0 ||
      message->nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  SocketSample sample = parse_answer(message).sample;
  sample.may_have_received |= !has_receive_trace_;
  return sample;
}

void SockDiagInspector::detect_receive_trace(const io::UdpSocket& probe) {
  const SocketAddress& address = probe.get_local_address();
  const io::NativeAddress native = io::to_native_address(address);
  sendto(probe.get_descriptor(), nullptr, 0, 0, &native.generic, native.get_size());
  const bool is_read = recv(probe.get_descriptor(), nullptr, 0, MSG_DONTWAIT) == 0;
  const auto sample = find_socket(address, address, {});
  has_receive_trace_ = is_read && sample && sample->may_have_received;
}

std::optional<std::vector<ListedSocket>> SockDiagInspector::list_sockets(PortRange ports) {
  // A comparison jumps by `yes` or `no` bytes, and its operand is the next `no`. A jump to the end
  // accepts the socket, and one that is 4 bytes longer rejects it.
  const std::array<inet_diag_bc_op, 4> filter{{{.code = INET_DIAG_BC_S_GE, .yes = 8, .no = 20},
                                               {.no = ports.first},
                                               {.code = INET_DIAG_BC_S_LE, .yes = 8, .no = 12},
                                               {.no = ports.last}}};
  std::vector<ListedSocket> sockets;
  const auto append_family = [&](AddressFamily family) {
    int status = send_request(family, {}, filter) ? MNL_CB_OK : MNL_CB_ERROR;
    while (status == MNL_CB_OK) {
      const ssize_t size = mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size());
      status = size <= 0 ? MNL_CB_ERROR
                         : mnl_cb_run(buffer_.data(), size, 0, 0, append_answer, &sockets);
    }
    return status == MNL_CB_STOP;
  };
  if (!append_family(AddressFamily::ipv6) || !append_family(AddressFamily::ipv4)) {
    return std::nullopt;
  }
  return sockets;
}

std::optional<std::vector<ListedSocket>> SockDiagInspector::poll_closed_sockets(PortRange ports) {
  if (!closure_socket_) {
    closure_socket_ = open_diag_socket();
  }
  bool is_complete = closure_ports_.has_value();
  if (closure_socket_ && closure_ports_ != ports) {
    closure_ports_ =
        subscribe_to_closures(closure_socket_.get(), ports) ? std::optional{ports} : std::nullopt;
  }
  if (!closure_ports_) {
    return std::nullopt;
  }
  std::vector<ListedSocket> sockets;
  for (int error_number = 0; error_number == 0 || error_number == ENOBUFS;) {
    const ssize_t size = mnl_socket_recvfrom(closure_socket_.get(), buffer_.data(), buffer_.size());
    error_number = size < 0 ? errno : 0;
    is_complete = is_complete && (error_number == 0 || error_number == EAGAIN);
    if (size > 0) {
      sockets.push_back(parse_answer(reinterpret_cast<const nlmsghdr*>(buffer_.data())));
    }
  }
  return is_complete ? std::optional{std::move(sockets)} : std::nullopt;
}

}  // namespace

Result<std::unique_ptr<SocketInspector>> open_sock_diag_inspector() {
  io::NetlinkSocket socket = open_diag_socket();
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
  inspector->detect_receive_trace(*probe);
  return inspector;
}

}  // namespace mpdgram::daemon
