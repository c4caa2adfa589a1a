#include "runtime/ipc/attach_response.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/error.h"
#include "base/software_version.h"
#include "runtime/io/clock.h"
#include "runtime/ipc/message_codec.h"

namespace mpdgram::ipc {
namespace {

/// The kernel's SCM_MAX_FD.
constexpr std::size_t kMaxDescriptorCount = 253;
/// The kernel limits it to net.core.wmem_max, whose default still holds the largest message.
constexpr int kLinkBufferSize = 1 << 20;
constexpr std::size_t kMaxDescriptionSize = 2048;
constexpr Duration kClockTolerance = std::chrono::milliseconds{1};

/// The layout is the same in every protocol version.
struct AttachResponseHeader {
  std::uint32_t version = kProtocolVersion;
  std::uint32_t peer_kind = 0;
  TimePoint send_time = io::read_host_time();
  std::array<char, 240> rejection_cause{};
};

/// The argument of sendmsg and recvmsg, with the buffers that it points to.
struct AttachResponseMessage {
  AttachResponseHeader header;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> control{};
  std::array<std::byte, kMaxDescriptionSize> description{};
  std::array<iovec, 2> buffers{
      {{&header, sizeof(header)}, {description.data(), description.size()}}};
  msghdr native{.msg_iov = buffers.data(),
                .msg_iovlen = buffers.size(),
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

std::vector<LinkDescriptors> adopt_links(msghdr& message) {
  const cmsghdr* const control = CMSG_FIRSTHDR(&message);
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) {
    return {};
  }
  std::vector<int> descriptors((control->cmsg_len - CMSG_LEN(0)) / sizeof(int));
  std::memcpy(descriptors.data(), CMSG_DATA(control), std::span{descriptors}.size_bytes());
  std::vector<LinkDescriptors> links((descriptors.size() + 1) / 2);
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    LinkDescriptors& link = links[index / 2];
    (index % 2 == 0 ? link.socket : link.claim_memory) = io::FileDescriptor{descriptors[index]};
  }
  return links;
}

}  // namespace

Result<std::pair<LinkDescriptors, LinkDescriptors>> create_link() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return io::make_system_error("cannot create a socket pair");
  }
  LinkDescriptors first{io::FileDescriptor{sockets[0]}};
  LinkDescriptors second{io::FileDescriptor{sockets[1]}};
  for (const int socket : sockets) {
    setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kLinkBufferSize, sizeof(kLinkBufferSize));
  }
  return create_shared_memory()
      .and_then([&](io::FileDescriptor memory) {
        first.claim_memory = std::move(memory);
        return io::adopt_descriptor(fcntl(first.claim_memory.get(), F_DUPFD_CLOEXEC, 0),
                                    "cannot duplicate a descriptor");
      })
      .map([&](io::FileDescriptor memory) {
        second.claim_memory = std::move(memory);
        return std::pair{std::move(first), std::move(second)};
      });
}

Result<void> send_attach_response(const io::FileDescriptor& connection,
                                  const AttachResponse& attach_response) {
  std::vector<int> descriptors;
  for (const LinkDescriptors& link : attach_response.links) {
    descriptors.insert(descriptors.end(), {link.socket.get(), link.claim_memory.get()});
  }
  if (descriptors.size() > kMaxDescriptorCount) {
    return make_error("a client can attach to at most {} workers", kMaxDescriptorCount / 2);
  }
  const std::size_t size = std::span{descriptors}.size_bytes();
  AttachResponseMessage message{
      {.peer_kind = static_cast<std::uint32_t>(attach_response.peer_kind)}};
  const DaemonDescription description{attach_response.capabilities};
  encode_message(description, message.description);
  message.buffers.back().iov_len = get_encoded_size(description);
  message.native.msg_controllen = CMSG_SPACE(size);
  cmsghdr* const control = CMSG_FIRSTHDR(&message.native);
  control->cmsg_len = CMSG_LEN(size);
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), descriptors.data(), size);
  if (sendmsg(connection.get(), &message.native, MSG_NOSIGNAL) < 0) {
    return io::make_system_error("cannot send the attach response");
  }
  return {};
}

void send_rejection(const io::FileDescriptor& connection, std::string_view cause) {
  AttachResponseHeader header;
  cause.copy(header.rejection_cause.data(), header.rejection_cause.size());
  send(connection.get(), &header, sizeof(header), MSG_NOSIGNAL);
}

Result<AttachResponse> receive_attach_response(const io::FileDescriptor& connection,
                                               TimePoint start_time) {
  AttachResponseMessage message;
  const ssize_t size = recvmsg(connection.get(), &message.native, MSG_CMSG_CLOEXEC);
  if (size == 0 || (size < 0 && errno == ECONNRESET)) {
    return make_error(ErrorCode::not_connected, "the daemon closed the connection");
  }
  if (size < 0) {
    return io::make_system_error("cannot read the daemon's attach response");
  }
  AttachResponseHeader& header = message.header;
  header.rejection_cause.back() = '\0';
  AttachResponse attach_response{static_cast<PeerKind>(header.peer_kind),
                                 adopt_links(message.native)};
  // A greater version is text, such as that of the status socket.
  if (std::cmp_less(size, sizeof(header)) ||
      header.version > std::numeric_limits<std::uint16_t>::max()) {
    return make_error("it is not the client socket of an mpdgram daemon");
  }
  if (header.version != kProtocolVersion) {
    return make_error(
        "the daemon has client protocol version {}, but this library (mpdgram {}) has version {}; "
        "upgrade the one with the lower version",
        header.version, format_version(get_software_version()), kProtocolVersion);
  }
  const auto description = decode_message<DaemonDescription>(
      std::span{message.description}.first(size - sizeof(header)));
  if (!description) {
    return make_error(
        "this library (mpdgram {}) cannot decode the daemon's description, because {}; upgrade it",
        format_version(get_software_version()), wire::describe_error(description.error()));
  }
  attach_response.capabilities = description->capabilities;
  if ((message.native.msg_flags & MSG_CTRUNC) != 0) {
    return io::make_system_error("cannot receive the daemon's descriptors", EMFILE);
  }
  if (attach_response.links.empty()) {
    return make_error(ErrorCode::resource_exhausted, "the daemon rejected the client: {}",
                      header.rejection_cause.data());
  }
  if (header.send_time < start_time - kClockTolerance ||
      header.send_time > io::read_host_time() + kClockTolerance) {
    return make_error("the daemon is in another time namespace, so deadlines cannot be checked");
  }
  return attach_response;
}

}  // namespace mpdgram::ipc
