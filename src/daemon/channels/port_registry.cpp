#include "daemon/channels/port_registry.h"

#include <set>
#include <vector>

#include "base/address_checks.h"
#include "base/error.h"
#include "core/crypto/hash.h"
#include "core/wire/byte_io.h"
#include "daemon/common/logging.h"
#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {
namespace {

constexpr const char* kPortFileName = "channel-ports";
constexpr std::size_t kMaxFileSize = 8 << 20;
/// The upper half of the ports, where no service expects a particular one to be free.
constexpr std::size_t kFirstPort = 32768;
constexpr std::size_t kPortCount = 32768;
/// The remainder is for the robots of a longer robots file that do connect.
constexpr std::size_t kMaxAssignedPortCount = kPortCount / 4 * 3;
/// This many hashed ports have other owners only if nearly all ports are reserved.
constexpr std::size_t kCandidateCount = 256;
constexpr std::uint8_t kLoopbackNetwork = 127;

std::uint16_t derive_port(std::string_view robot_name, ChannelId channel,
                          std::size_t candidate_index) {
  const crypto::Digest digest = crypto::compute_sha256({crypto::to_big_endian(channel),
                                                        crypto::to_big_endian(candidate_index),
                                                        crypto::to_bytes(robot_name)});
  const auto hash = wire::ByteReader{digest}.read_integer<std::uint16_t>();
  return static_cast<std::uint16_t>(kFirstPort + hash % kPortCount);
}

/// Returns an address of `config.source_network`, or one from 127.1.0.0 to 127.254.255.255 if
/// `forward` is on IPv4 loopback, and otherwise the wildcard address. A loopback address depends on
/// all of `forward`, so that two fleets with equal robot names can share a host.
SocketAddress derive_ip_address(std::string_view robot_name, const ChannelConfig& config) {
  const SocketAddress& forward = *config.forward;
  SocketAddress address{.family = forward.family};
  if (!has_robot_addresses(config, forward)) {
    return address;
  }
  if (forward.ip[0] == kLoopbackNetwork) {
    const crypto::Digest digest =
        crypto::compute_sha256({std::as_bytes(std::span{forward.ip}),
                                crypto::to_big_endian(forward.port), crypto::to_bytes(robot_name)});
    address.ip = {
        kLoopbackNetwork, static_cast<std::uint8_t>(1 + std::to_integer<int>(digest[0]) % 254),
        std::to_integer<std::uint8_t>(digest[1]), std::to_integer<std::uint8_t>(digest[2])};
  } else if (const auto& network = config.source_network) {
    const crypto::Digest digest = crypto::compute_sha256({crypto::to_bytes(robot_name)});
    const std::uint32_t host_number =
        1 + wire::ByteReader{digest}.read_integer<std::uint32_t>() % (network->host_mask - 1);
    wire::ByteWriter{std::as_writable_bytes(std::span{address.ip})}.write_integer<4>(
        (network->address & ~network->host_mask) | host_number);
  }
  return address;
}

PortRegistry::Owners read_ports(const std::filesystem::path& path) {
  PortRegistry::Owners owners;
  const auto parse_line = [&](std::istream& fields) {
    std::string name;
    std::uint16_t channel = 0;
    std::uint16_t port = 0;
    return fields >> name >> channel >> port && port >= kFirstPort &&
           owners.try_emplace(port, name, static_cast<ChannelId>(channel)).second;
  };
  if (auto result = log::read_state_lines(path, kMaxFileSize, "NAME CHANNEL PORT", parse_line);
      !result) {
    log_message(LogLevel::warning, "ignoring the saved ports: {}", result.error().message);
  }
  return owners;
}

std::string format_ports(const PortRegistry::Owners& owners) {
  std::string text = "# NAME CHANNEL PORT: the source ports of each robot's channels.\n";
  for (const auto& [port, owner] : owners) {
    fmt::format_to(std::back_inserter(text), "{} {} {}\n", owner.first, owner.second, port);
  }
  return text;
}

}  // namespace

bool has_robot_addresses(const ChannelConfig& config, const SocketAddress& forward) {
  return forward.family == AddressFamily::ipv4 &&
         (forward.ip[0] == kLoopbackNetwork || config.source_network);
}

PortRegistry::PortRegistry(const std::filesystem::path& state_directory)
    : file_(state_directory / kPortFileName, read_ports(state_directory / kPortFileName),
            format_ports) {}

void PortRegistry::assign_ports(std::span<const Peer> peers,
                                std::span<const ChannelConfig> channels) {
  std::vector<Owner> owners;
  for (const Peer& peer : peers) {
    for (const ChannelConfig& config : channels) {
      if (peer.role == PeerRole::robot) {
        owners.emplace_back(peer.name, config.send_options.channel);
      }
    }
  }
  if (count_reserved_ports() + owners.size() > kMaxAssignedPortCount) {
    release_ports_except(owners);
  }
  for (const Owner& owner : owners) {
    for (std::size_t index = 0; index < kCandidateCount; ++index) {
      const std::uint16_t port = derive_port(owner.first, owner.second, index);
      if (count_reserved_ports() >= kMaxAssignedPortCount ||
          (!is_configured_port(port, channels) && reserve_port(owner, port))) {
        break;
      }
    }
  }
}

void PortRegistry::release_ports_except(std::span<const Owner> current_owners) {
  const std::set<Owner> kept{current_owners.begin(), current_owners.end()};
  file_.modify_content([&](Owners& owners) {
    return std::erase_if(owners, [&](const auto& entry) { return !kept.contains(entry.second); }) >
           0;
  });
}

Result<ChannelSocket> PortRegistry::open_socket(const std::string& robot_name,
                                                const ChannelConfig& config,
                                                std::span<const ChannelConfig> channels) {
  const Owner owner{robot_name, config.send_options.channel};
  SocketAddress source = derive_ip_address(robot_name, config);
  for (std::size_t index = 0; index < kCandidateCount; ++index) {
    source.port = derive_port(robot_name, owner.second, index);
    if (is_configured_port(source.port, channels) || !is_available(owner, source.port)) {
      continue;
    }
    auto socket = open_channel_socket(config, source).map([&](ChannelSocket opened) {
      return ChannelSocket{std::move(opened.socket), !is_wildcard(source)};
    });
    if (socket ? reserve_port(owner, source.port)
               : socket.error().code != ErrorCode::address_in_use) {
      return socket;
    }
  }
  return make_error("no UDP port from {} is free; list fewer robots or channels on this gateway",
                    kFirstPort);
}

bool PortRegistry::is_available(const Owner& owner, std::uint16_t port) {
  return file_.read_content([&](const Owners& owners) {
    const auto entry = owners.find(port);
    return entry == owners.end() || entry->second == owner;
  });
}

bool PortRegistry::reserve_port(const Owner& owner, std::uint16_t port) {
  file_.modify_content([&](Owners& owners) { return owners.try_emplace(port, owner).second; });
  return is_available(owner, port);
}

std::size_t PortRegistry::count_reserved_ports() {
  return file_.read_content([](const Owners& owners) { return owners.size(); });
}

}  // namespace mpdgram::daemon
