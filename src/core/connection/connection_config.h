#pragma once

// What a connection takes over from the handshake on its first subflow.

#include <memory>
#include <string>
#include <vector>

#include "base/packet_io.h"
#include "base/path_slot.h"
#include "core/connection/transfer.h"
#include "core/connection/usage_meter.h"
#include "core/subflow/feature_negotiation.h"
#include "core/wire/capabilities.h"
#include "core/wire/multipath_options.h"

namespace mpdgram::connection {

/// One local link of a robot, which is up and can reach the connection's gateway.
struct PathDescription {
  PathId path_id{};
  std::string name;
  /// At least one, in order of preference. The gateway need not be at all of them.
  std::vector<SocketAddress> gateway_addresses;
  std::uint8_t priority = kDefaultPathPriority;
  bool is_metered = false;
  /// If true, `gateway_addresses` are relays, and addresses from MP_ADDADDR are not tried.
  bool is_relayed = false;
  std::size_t mtu = kMaxMtu;  ///< The MTU of the interface.
};

/// The first subflow after its Request and Response. The sequence numbers must be authenticated.
struct FirstSubflow {
  /// Where the Response came from (robot) or went to (gateway).
  Route route;
  PacketNumber initial_sent = 0;   ///< This end's first Request or Response.
  PacketNumber greatest_sent = 0;  ///< This end's latest Request or Response.
  PacketNumber received = 0;       ///< The peer's Request or Response.
  /// When the answered Request (robot) or the Response (gateway) was sent.
  TimePoint send_time;
  /// Has handled the options of the peer's Request or Response.
  subflow::FeatureNegotiation features;
  /// The body of the Response's Init Cookie, which the robot echoes while it is in PARTOPEN.
  std::vector<std::byte> init_cookie;
  wire::Timestamp peer_time{};  ///< On a robot: when the Response was sent.
};

struct ConnectionConfig {
  /// At both ends, `transfer.policy` has the robot's initial profile and weight.
  path::TransferConfig transfer;
  wire::MpKey local_key;                    ///< The MP_KEY that this end sent.
  wire::MpKey peer_key;                     ///< The MP_KEY that the peer sent.
  std::shared_ptr<UsageMeter> usage_meter;  ///< If set, it counts the connection's traffic.
  wire::Capabilities peer_capabilities;     ///< From the peer's Noise payload.
};

}  // namespace mpdgram::connection
