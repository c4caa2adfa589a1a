#pragma once

// Everything that UDP channels need from the operating system. Tests replace it, and so run the
// channels in virtual time.

#include <memory>

#include "daemon/channels/socket_inspector.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

/// See io::UdpSocket for the functions of the same names.
class ChannelSocket {
 public:
  virtual ~ChannelSocket() = default;

  [[nodiscard]] virtual const SocketAddress& get_local_address() const = 0;
  /// Also replaces an earlier destination, and the source address that it selected.
  [[nodiscard]] virtual Result<void> connect(const SocketAddress& remote) = 0;
  /// Returns waiting packets, and whether more may wait. They are valid until the host's next call.
  [[nodiscard]] virtual std::pair<std::span<const ReceivedPacket>, bool> receive() = 0;
  [[nodiscard]] virtual std::uint64_t get_receive_drop_count() const = 0;
  virtual void update_empty_time() = 0;
  virtual int send_segments(std::span<const std::span<const std::byte>> segments,
                            const io::SegmentOptions& options) = 0;
  /// Empties the error queue. Returns the number of ICMP errors for packets to `destination`.
  virtual std::size_t take_icmp_errors(const SocketAddress& destination) = 0;
};

class ChannelHost {
 public:
  static constexpr std::uint64_t kTimerToken = ~std::uint64_t{0};

  virtual ~ChannelHost() = default;

  [[nodiscard]] virtual TimePoint get_time() = 0;
  /// See io::read_clock_id.
  [[nodiscard]] virtual std::uint64_t get_clock_id() const = 0;
  /// Returns a value that other processes cannot predict.
  [[nodiscard]] virtual std::uint32_t draw_secret() = 0;

  /// The descriptor is readable while poll_tokens has a result.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  /// Returns the tokens of readable sockets, and kTimerToken from the timer's expiry until it is
  /// set.
  [[nodiscard]] virtual std::span<const std::uint64_t> poll_tokens() = 0;
  virtual void set_timer(TimePoint expiry) = 0;

  [[nodiscard]] virtual Result<std::unique_ptr<ChannelSocket>> open_socket(
      const io::UdpSocketOptions& options, std::uint64_t token) = 0;
  /// Like open_socket. The kernel discards each packet whose first receipt token does not start
  /// with `secret`, so that nobody else can fill the socket's buffer.
  [[nodiscard]] virtual Result<std::unique_ptr<ChannelSocket>> open_receipt_socket(
      const SocketAddress& address, std::uint32_t secret, std::uint64_t token) = 0;

  [[nodiscard]] virtual bool has_address(const SocketAddress& address) = 0;
  /// Returns the IP address from which this host sends to `destination`, if it has a route.
  [[nodiscard]] virtual std::optional<SocketAddress> find_route_source(
      const SocketAddress& destination) = 0;
  [[nodiscard]] virtual SocketInspector& get_inspector() = 0;
  /// Returns true if `mpdgram exec` has announced that it wraps the socket with `inode`.
  [[nodiscard]] virtual bool is_announced(std::uint32_t inode) = 0;
};

/// Returns the real host, for one thread.
[[nodiscard]] Result<std::unique_ptr<ChannelHost>> open_system_host();

}  // namespace mpdgram::daemon
