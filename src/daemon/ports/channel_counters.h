#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "mpdgram/datagram.h"

namespace mpdgram::daemon {

/// Why the daemon discarded a datagram between the transport and a UDP application.
enum class ChannelDropReason : std::uint8_t {
  expired,               ///< The deadline passed before the hand-over to the egress socket.
  unconfigured_channel,  ///< This end has no channel with the datagram's identifier.
  no_destination,        ///< The channel has no `forward`, and the application has not sent yet.
  port_unreachable,      ///< The forward address answered with an ICMP error.
  socket_error,          ///< The egress socket could not be opened, or refused the datagram.
  receive_overflow,      ///< The receive buffer of the ingress socket was full.
  not_lease_holder,      ///< The sender may not command the robot under its current lease.
  relay_overflow,        ///< The queue to another worker was full.
  relay_refused,         ///< At an operator: the gateway or the robot has reported the drop.
  application_stalled,   ///< The application has stopped reading, or is falling behind.
  application_overflow,  ///< The application's receive buffer was full.
  unconfirmed,           ///< Sent, but possibly late, or without a receipt in time.
  frame_refused,         ///< The start of the datagram's frame was refused.
  unidentified_robot,    ///< Neither the address nor the header of a reply identifies the robot.
  application_expired,   ///< A receipt reports that the application discarded it as expired.
};

inline constexpr auto kChannelDropReasonNames = std::to_array<std::string_view>(
    {"expired", "unconfigured_channel", "no_destination", "port_unreachable", "socket_error",
     "receive_overflow", "not_lease_holder", "relay_overflow", "relay_refused",
     "application_stalled", "application_overflow", "unconfirmed", "frame_refused",
     "unidentified_robot", "application_expired"});

[[nodiscard]] constexpr std::string_view to_string(ChannelDropReason reason) {
  return kChannelDropReasonNames[static_cast<std::size_t>(reason)];
}

struct ChannelCounters {
  std::uint64_t received = 0;   ///< Read from applications.
  std::uint64_t forwarded = 0;  ///< Sent to applications in time, and confirmed if with receipts.
  std::array<std::uint64_t, kChannelDropReasonNames.size()> dropped{};
  std::uint64_t relayed = 0;  ///< Read only by operators, through this gateway.

  void count_drops(ChannelDropReason reason, std::uint64_t count = 1) {
    dropped[static_cast<std::size_t>(reason)] += count;
  }
};

/// One local client. The counts are of datagrams, over all workers.
struct ClientSnapshot {
  std::int64_t process_id = 0;
  std::int64_t user_id = 0;
  std::vector<ChannelId> channels;
  bool is_stalled = false;
  std::uint64_t sent = 0;
  std::uint64_t delivered = 0;
  std::uint64_t expired = 0;
};

}  // namespace mpdgram::daemon
