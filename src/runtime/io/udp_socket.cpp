#include "runtime/io/udp_socket.h"

#include <linux/errqueue.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <cassert>
#include <cstring>
#include <vector>

#include <fmt/format.h>

#include "base/address_checks.h"
#include "base/error.h"
#include "base/quote.h"
#include "mpdgram/policy.h"
#include "runtime/io/poller.h"

namespace mpdgram::io {
namespace {

/// Bounds one call of poll_packet_too_big, so that an ICMP flood cannot starve the caller.
constexpr int kMaxErrorsPerPoll = 64;
/// Holds an error with its sender's address, a timestamp and the packet's destination.
constexpr std::size_t kErrorControlSize = 256;
/// Holds the control messages of all SegmentOptions.
constexpr std::size_t kSendControlSize =
    CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(std::uint16_t));

struct SocketOption {
  int level;
  int name;
  int value;
};

bool set_option(int descriptor, const SocketOption& option) {
  return setsockopt(descriptor, option.level, option.name, &option.value, sizeof(option.value)) ==
         0;
}

std::vector<SocketOption> list_options(const UdpSocketOptions& options) {
  const bool is_ipv6 = options.local_address.family == AddressFamily::ipv6;
  const int reports_destination =
      static_cast<int>(options.reports_destination && is_wildcard(options.local_address));
  // The IPPROTO_IP options also apply to the IPv4 packets of a dual-stack socket.
  std::vector<SocketOption> list{
      {SOL_SOCKET, SO_REUSEPORT, static_cast<int>(options.reuses_port)},
      {SOL_SOCKET, SO_REUSEADDR, static_cast<int>(options.reuses_address)},
      {SOL_SOCKET, SO_TIMESTAMPNS, static_cast<int>(options.has_timestamps)},
      {IPPROTO_IP, IP_TOS, to_traffic_class(options.dscp)},
      {IPPROTO_IP, IP_MTU_DISCOVER,
       options.allows_fragmentation ? IP_PMTUDISC_WANT : IP_PMTUDISC_PROBE}};
  if (is_ipv6) {
    list.push_back({IPPROTO_IPV6, IPV6_V6ONLY, 0});
    list.push_back({IPPROTO_IPV6, IPV6_TCLASS, to_traffic_class(options.dscp)});
    list.push_back({IPPROTO_IPV6, IPV6_RECVPKTINFO, reports_destination});
    list.push_back({IPPROTO_IPV6, IPV6_MTU_DISCOVER,
                    options.allows_fragmentation ? IPV6_PMTUDISC_WANT : IPV6_PMTUDISC_PROBE});
  } else {
    list.push_back({IPPROTO_IP, IP_PKTINFO, reports_destination});
  }
  return list;
}

void set_buffer_size(int descriptor, int privileged_name, int name, int size) {
  if (size > 0 && !set_option(descriptor, {SOL_SOCKET, privileged_name, size})) {
    set_option(descriptor, {SOL_SOCKET, name, size});
  }
}

/// Disabling the queue also empties it. An IPv4 socket rejects the second option.
void set_error_queue(int descriptor, bool is_enabled) {
  set_option(descriptor, {IPPROTO_IP, IP_RECVERR, static_cast<int>(is_enabled)});
  set_option(descriptor, {IPPROTO_IPV6, IPV6_RECVERR, static_cast<int>(is_enabled)});
}

Result<void> configure_socket(int descriptor, const UdpSocketOptions& options) {
  if (options.dscp > kMaxDscp) {
    return make_error("invalid dscp {}: expected 0 to {}", options.dscp, kMaxDscp);
  }
  for (const SocketOption& option : list_options(options)) {
    if (!set_option(descriptor, option)) {
      return make_system_error(
          fmt::format("cannot set socket option {} of level {}", option.name, option.level));
    }
  }
  if (options.queues_errors) {
    set_error_queue(descriptor, true);
  }
  if (options.accepts_coalesced) {
    set_option(descriptor, {SOL_UDP, UDP_GRO, 1});  // Before Linux 5.0, packets stay separate.
  }
  set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, options.receive_buffer_size);
  set_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, options.send_buffer_size);
  if (!options.device.empty() && setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE,
                                            options.device.data(), options.device.size()) != 0) {
    const int error_number = errno;
    const char* const hint =
        error_number == EPERM ? ", which needs CAP_NET_RAW before Linux 5.7" : "";
    return make_system_error(
        fmt::format("cannot bind to device {}{}", quote_text(options.device), hint), error_number);
  }
  return {};
}

template <typename Value>
Value read_control_value(const cmsghdr& control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(&control), sizeof(value));
  return value;
}

/// `control` is an IP_PKTINFO or IPV6_PKTINFO message.
SocketAddress read_destination(const cmsghdr& control, std::uint16_t port) {
  NativeAddress native{};
  if (control.cmsg_level == IPPROTO_IP) {
    native.ipv4 = {AF_INET, htons(port), read_control_value<in_pktinfo>(control).ipi_addr};
  } else {
    native.ipv6 = {AF_INET6, htons(port), 0, read_control_value<in6_pktinfo>(control).ipi6_addr};
  }
  return from_native_address(native);
}

int send_segmented(int descriptor, std::span<const std::span<const std::byte>> segments,
                   const SegmentOptions& options = {}) {
  std::array<iovec, kMaxSegmentCount> vectors{};
  for (std::size_t index = 0; index < segments.size(); ++index) {
    vectors[index] = {const_cast<std::byte*>(segments[index].data()), segments[index].size()};
  }
  alignas(cmsghdr) std::array<std::byte, kSendControlSize> control{};
  msghdr header{
      .msg_iov = vectors.data(), .msg_iovlen = segments.size(), .msg_control = control.data()};
  // Without an address, a connected socket skips the route lookup (journal/udp-channels.md).
  NativeAddress destination = to_native_address(options.destination);
  if (options.destination.family != AddressFamily::unspecified) {
    header.msg_name = &destination;
    header.msg_namelen = destination.get_size();
  }
  set_source_address(header, options.source);
  if (segments.size() > 1) {
    append_control_message(header, SOL_UDP, UDP_SEGMENT,
                           static_cast<std::uint16_t>(segments.front().size()));
  }
  return sendmsg(descriptor, &header, 0) < 0 ? errno : 0;
}

/// Returns true if two segments that a loopback socket sends to itself arrive separately. Kernels
/// before Linux 4.18 ignore UDP_SEGMENT without an error, and send one concatenated packet.
bool probe_segmentation() {
  constexpr Duration kTimeout = std::chrono::milliseconds{20};
  const auto socket = UdpSocket::open({*parse_ip_address("127.0.0.1")});
  if (!socket) {
    return false;
  }
  const int descriptor = socket->get_descriptor();
  const NativeAddress address = to_native_address(socket->get_local_address());
  std::array<std::byte, 2> buffer{};
  const auto segment = std::span<const std::byte>{buffer}.first(1);
  return connect(descriptor, &address.generic, address.get_size()) == 0 &&
         send_segmented(descriptor, std::array{segment, segment}) == 0 &&
         wait_until_readable(descriptor, kTimeout) &&
         recv(descriptor, buffer.data(), buffer.size(), 0) == 1;
}

}  // namespace

bool has_segmentation() {
  static const bool is_supported = probe_segmentation();
  return is_supported;
}

UdpSocket::UdpSocket(FileDescriptor descriptor, const SocketAddress& local_address)
    : descriptor_(std::move(descriptor)), local_address_(local_address) {}

Result<UdpSocket> UdpSocket::open(const UdpSocketOptions& options) {
  auto descriptor = adopt_descriptor(::socket(to_native_family(options.local_address.family),
                                              SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                     "cannot create a UDP socket");
  if (!descriptor) {
    return tl::unexpected{descriptor.error()};
  }
  descriptor->withhold_from_children();
  if (const auto configured = configure_socket(descriptor->get(), options); !configured) {
    return tl::unexpected{configured.error()};
  }
  const ClockSample empty_sample = read_clock_sample();
  NativeAddress local = to_native_address(options.local_address);
  socklen_t local_size = local.get_size();
  if (bind(descriptor->get(), &local.generic, local_size) != 0 ||
      getsockname(descriptor->get(), &local.generic, &local_size) != 0) {
    return make_system_error(fmt::format("cannot bind to {}", to_string(options.local_address)));
  }
  UdpSocket socket{std::move(*descriptor), from_native_address(local)};
  socket.empty_sample_ = empty_sample;
  socket.queues_errors_ = options.queues_errors;
  socket.arrival_bias_ = options.arrival_bias;
  if (options.tracks_unsent_bytes) {
    socket.send_history_.emplace();
  }
  return socket;
}

Result<UdpSocket> UdpSocket::open_on_same_port(UdpSocketOptions options) const {
  options.local_address = local_address_;
  options.reuses_address = true;
  set_option(get_descriptor(), {SOL_SOCKET, SO_REUSEADDR, 1});
  auto socket = open(options);
  set_option(get_descriptor(), {SOL_SOCKET, SO_REUSEADDR, 0});
  if (socket) {
    set_option(socket->get_descriptor(), {SOL_SOCKET, SO_REUSEADDR, 0});
  }
  return socket;
}

std::uint64_t UdpSocket::get_receive_drop_count() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
  socklen_t size = sizeof(counters);
  getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size);
  return counters[SK_MEMINFO_DROPS];
}

std::size_t UdpSocket::estimate_unsent_bytes() const {
  int memory_size = 0;
  ioctl(descriptor_.get(), SIOCOUTQ, &memory_size);
  return send_history_ ? send_history_->estimate_unsent_bytes(static_cast<std::size_t>(memory_size))
                       : 0;
}

Result<void> UdpSocket::connect(const SocketAddress& remote) {
  const NativeAddress native = to_native_address(remote);
  if (::connect(descriptor_.get(), &native.generic, native.get_size()) != 0) {
    return make_system_error(fmt::format("cannot connect to {}", to_string(remote)));
  }
  return {};
}

void UdpSocket::disconnect() {
  const sockaddr none{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(descriptor_.get(), &none, sizeof(none));
}

TimePoint UdpSocket::get_arrival_time(Duration timestamp, const ClockSample& sample) {
  // The kernel enables timestamps some time after the first socket of the host asks for them. An
  // earlier packet gets the time of its receive call.
  has_seen_timestamp_ = has_seen_timestamp_ || timestamp < sample.wall_time ||
                        timestamp > read_system_clock(CLOCK_REALTIME);
  return has_seen_timestamp_ || arrival_bias_ == ArrivalBias::later
             ? convert_timestamp(timestamp, empty_sample_, sample, arrival_bias_)
             : empty_sample_.host_time;
}

std::span<ReceivedPacket> UdpSocket::receive(ReceiveBatch& batch, const Clock& clock) {
  const ClockSample start_sample = read_clock_sample();
  const std::span<mmsghdr> headers = batch.messages_.get_headers();
  const int result = recvmmsg(descriptor_.get(), headers.data(), headers.size(), 0, nullptr);
  batch.message_count_ = static_cast<std::size_t>(std::max(result, 0));
  // An ICMP error also ends the call before the batch is full.
  const bool is_empty =
      result < 0 ? errno == EAGAIN
                 : !batch.is_full() && !(queues_errors_ &&
                                         wait_until_readable(descriptor_.get(), Duration::zero()));
  // A packet may have arrived after `start_sample`, while the thread was paused.
  const ClockSample sample =
      result > 0 && arrival_bias_ == ArrivalBias::later ? read_late_clock_sample() : start_sample;

  batch.packets_.clear();
  for (std::size_t index = 0; index < batch.message_count_; ++index) {
    msghdr& header = headers[index].msg_hdr;
    ReceivedPacket message{
        .route = {.remote = from_native_address(batch.messages_.get_address(index))},
        .bytes = batch.messages_.get_buffer(index).first(headers[index].msg_len)};
    std::size_t segment_size = message.bytes.size();
    TimePoint host_time = sample.host_time;
    for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
         control = CMSG_NXTHDR(&header, control)) {
      if (control->cmsg_level == SOL_SOCKET) {
        host_time = get_arrival_time(to_duration(read_control_value<timespec>(*control)), sample);
      } else if (control->cmsg_level == SOL_UDP) {
        segment_size = static_cast<std::size_t>(std::max(read_control_value<int>(*control), 1));
      } else {
        message.route.local = read_destination(*control, local_address_.port);
      }
    }
    message.arrival_time = clock.from_host_time(host_time);
    batch.split_message(message, segment_size);
    header.msg_namelen = sizeof(NativeAddress);
    header.msg_controllen = MessageArray::kControlSize;
  }
  if (is_empty) {
    empty_sample_ = start_sample;
  }
  return batch.packets_;
}

void UdpSocket::update_empty_time() {
  const ClockSample sample = read_clock_sample();
  if (!wait_until_readable(descriptor_.get(), Duration::zero())) {
    empty_sample_ = sample;
  }
}

SendFailures UdpSocket::send(SendBatch& batch) {
  SendFailures failures;
  while (const int error_number = send_until_error(batch)) {
    failures = {failures.packet_count + 1, error_number};
    batch.drop_first_packet();
  }
  return failures;
}

int UdpSocket::send_until_error(SendBatch& batch) {
  bool may_coalesce =
      !send_history_ && !has_device_refused_segments_ && batch.has_burst_ && has_segmentation();
  while (!batch.is_empty()) {
    const std::span<mmsghdr> pending =
        may_coalesce ? batch.coalesce_pending_headers() : batch.get_pending_headers();
    const int sent_count = sendmmsg(descriptor_.get(), pending.data(), pending.size(), 0);
    if (sent_count >= 0) {
      for (const mmsghdr& sent : pending.first(static_cast<std::size_t>(sent_count))) {
        if (send_history_) {
          const Transmit& packet = batch.transmits_[batch.first_index_];
          send_history_->add_packet(packet.size + get_ip_udp_header_size(packet.route.remote));
        }
        batch.remove_packets(sent.msg_hdr.msg_iovlen);
      }
    } else if (pending.front().msg_hdr.msg_iovlen == 1) {
      return errno;
    } else {
      may_coalesce = false;  // Separate packets show which of them the error concerns.
      has_device_refused_segments_ = errno == EIO;
    }
  }
  return 0;
}

std::optional<std::size_t> UdpSocket::query_interface_mtu(SendBatch& batch) {
  // Only the error queue reveals the MTU without the reductions that ICMP has caused, so the
  // failure is repeated with an empty queue.
  set_error_queue(descriptor_.get(), false);
  set_error_queue(descriptor_.get(), true);
  sendmsg(descriptor_.get(), &batch.get_pending_headers().front().msg_hdr, 0);
  const auto report = poll_packet_too_big({});
  set_error_queue(descriptor_.get(), queues_errors_);
  return report && report->is_local ? std::optional{report->mtu} : std::nullopt;
}

std::optional<QueuedError> UdpSocket::poll_error(std::span<std::byte> buffer) {
  alignas(cmsghdr) std::array<std::byte, kErrorControlSize> controls{};
  NativeAddress destination{};
  iovec vector{buffer.data(), buffer.size()};
  msghdr header{.msg_name = &destination,
                .msg_namelen = sizeof(destination),
                .msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = controls.data(),
                .msg_controllen = controls.size()};
  const ssize_t size = recvmsg(descriptor_.get(), &header, MSG_ERRQUEUE);
  if (size < 0) {
    return std::nullopt;
  }
  QueuedError result{.destination = from_native_address(destination),
                     .bytes = buffer.first(static_cast<std::size_t>(size))};
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    const std::pair<int, int> kind{control->cmsg_level, control->cmsg_type};
    if (kind != std::pair{SOL_IP, IP_RECVERR} && kind != std::pair{SOL_IPV6, IPV6_RECVERR}) {
      continue;
    }
    const auto error = read_control_value<sock_extended_err>(*control);
    result.error_number = static_cast<int>(error.ee_errno);
    result.mtu = error.ee_info;
    result.is_local = error.ee_origin == SO_EE_ORIGIN_LOCAL;
  }
  return result;
}

std::optional<PacketTooBig> UdpSocket::poll_packet_too_big(std::span<std::byte> buffer) {
  for (int count = 0; count < kMaxErrorsPerPoll; ++count) {
    const auto error = poll_error(buffer);
    if (!error) {
      break;
    }
    if (error->error_number == EMSGSIZE) {
      return PacketTooBig{error->bytes, error->mtu, error->is_local};
    }
    icmp_error_number_ = error->is_local ? icmp_error_number_ : error->error_number;
  }
  return std::nullopt;
}

int UdpSocket::send_to(const SocketAddress& remote, std::span<const std::byte> bytes) {
  const NativeAddress native = to_native_address(remote);
  const auto result =
      sendto(descriptor_.get(), bytes.data(), bytes.size(), 0, &native.generic, native.get_size());
  return result < 0 ? errno : 0;
}

int UdpSocket::send_segments(std::span<const std::span<const std::byte>> segments,
                             const SegmentOptions& options) {
  assert(!segments.empty() && segments.size() <= kMaxSegmentCount);
  if (segments.size() == 1 && options.source.family == AddressFamily::unspecified &&
      options.destination.family == AddressFamily::unspecified) {
    // The kernel then has no message header to copy and to parse.
    return ::send(descriptor_.get(), segments[0].data(), segments[0].size(), 0) < 0 ? errno : 0;
  }
  return segments.size() == 1 || has_segmentation()
             ? send_segmented(descriptor_.get(), segments, options)
             : EOPNOTSUPP;
}

}  // namespace mpdgram::io
