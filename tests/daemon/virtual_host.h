#pragma once

// A model of a Linux host's UDP sockets, on which channels run in virtual time.

#include <deque>
#include <map>
#include <set>

#include "base/duration_math.h"
#include "daemon/channels/channel_host.h"
#include "daemon/support.h"

namespace mpdgram::daemon {

struct VirtualDatagram {
  std::string text;
  SocketAddress source;
  TimePoint arrival_time;
};

/// An application's socket. Like Linux, it moves all waiting datagrams to a reader queue, and frees
/// their memory when that is empty, or once they are a quarter of the buffer.
class VirtualApplication {
 public:
  void push_datagram(VirtualDatagram datagram);
  std::optional<VirtualDatagram> read_datagram();
  [[nodiscard]] std::size_t get_unread_count() const { return datagrams_.size(); }
  [[nodiscard]] SocketSample get_sample() const {
    return {cookie_, queue_size_, buffer_size, drop_count, static_cast<std::uint32_t>(cookie_)};
  }

  std::size_t buffer_size = 212'992;
  std::uint32_t drop_count = 0;
  bool is_announced = false;  ///< By `mpdgram exec`.

 private:
  static inline std::uint64_t socket_count = 0;

  std::uint64_t cookie_ = ++socket_count;
  std::deque<VirtualDatagram> datagrams_;
  std::size_t queue_size_ = 0;
  std::size_t reader_count_ = 0;
  std::size_t read_size_ = 0;  ///< Not yet freed.
};

class VirtualSocket;

/// Addresses in 127.0.0.0/8 belong to the daemon's host. All others are on another one.
struct VirtualNetwork {
  static constexpr std::uint64_t kClockId = 0x1234;

  /// Returns the ChannelHost of a worker.
  [[nodiscard]] std::unique_ptr<ChannelHost> open_host();
  void send_to_daemon(const SocketAddress& source, const SocketAddress& destination,
                      std::string text);

  TimePoint now = kStart;

  std::map<SocketAddress, VirtualApplication> applications;
  /// Models SO_REUSEPORT: the daemon's sockets on the keys reach the applications on the values.
  std::map<SocketAddress, SocketAddress> members;
  bool has_udp_diag = true;
  bool is_discarding = false;  ///< A firewall discards the daemon's datagrams.
  Duration next_send_delay{};  ///< The daemon pauses once, on entering a send call.
  int next_send_error = 0;     ///< Returned once, after the first datagram was sent.
  std::size_t send_call_count = 0;
  std::size_t sample_count = 0;

  std::set<VirtualSocket*> sockets;
  TimePoint remote_error_time = kDistantPast;  ///< Another host sends one ICMP error per second.
  std::uint64_t random_state = 1;
};

}  // namespace mpdgram::daemon
