#include "daemon/channels/port_registry.h"

#include <absl/container/btree_set.h>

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
/// This many hashed ports are in use only if nearly all ports are.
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

PortRegistry::Reservations read_ports(const std::filesystem::path& path) {
  PortRegistry::Reservations reservations;
  const auto parse_line = [&](std::istream& fields) {
    std::string name;
    std::uint16_t channel = 0;
    std::uint16_t port = 0;
    const bool is_valid = fields >> name >> channel >> port && port >= kFirstPort &&
                          !reservations.by_port.contains(port);
    if (is_valid) {
      reservations.set_owner(port, {name, static_cast<ChannelId>(channel)});
    }
    return is_valid;
  };
  if (auto result = log::read_state_lines(path, kMaxFileSize, "NAME CHANNEL PORT", parse_line);
      !result) {
    log_message(LogLevel::warning, "ignoring the saved ports: {}", result.error().message);
  }
  return reservations;
}

std::string format_ports(const PortRegistry::Reservations& reservations) {
  std::string text = "# NAME CHANNEL PORT: the source ports of each robot's channels.\n";
  for (const auto& [port, reservation] : reservations.by_port) {
    const auto& [name, channel] = reservation.owner;
    fmt::format_to(std::back_inserter(text), "{} {} {}\n", name, channel, port);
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

void PortRegistry::Reservations::set_owner(std::uint16_t port, const Owner& owner) {
  if (const auto [entry, is_new] = by_port.try_emplace(port, Reservation{owner}); !is_new) {
    owners.erase(owners.find(std::exchange(entry->second.owner, owner)));
  }
  owners.insert(owner);
}

void PortRegistry::assign_ports(std::span<const Peer> peers,
                                std::span<const ChannelConfig> channels) {
  absl::btree_set<SocketAddress> sources;
  for (const Peer& peer : peers) {
    for (const ChannelConfig& config : channels) {
      const Owner owner{peer.name, config.send_options.channel};
      SocketAddress source = derive_ip_address(peer.name, config);
      source.port = derive_port(peer.name, owner.second, 0);
      // A robot with its own IP address needs a reservation only if an earlier one has its source.
      if (peer.role == PeerRole::robot && (is_wildcard(source) || !sources.insert(source).second)) {
        reserve_free_port(owner, is_wildcard(source) ? 0 : 1, channels);
      }
    }
  }
}

void PortRegistry::reserve_free_port(const Owner& owner, std::size_t first_index,
                                     std::span<const ChannelConfig> channels) {
  file_.modify_content([&](Reservations& reservations) {
    const bool is_needed =
        reservations.by_port.size() < kMaxAssignedPortCount && !reservations.owners.contains(owner);
    for (std::size_t index = first_index; is_needed && index < kCandidateCount; ++index) {
      const std::uint16_t port = derive_port(owner.first, owner.second, index);
      if (!is_configured_port(port, channels) && !reservations.by_port.contains(port)) {
        reservations.set_owner(port, owner);
        return true;
      }
    }
    return false;
  });
}

Result<void> PortRegistry::bind_source(const std::string& robot_name, const ChannelConfig& config,
                                       std::span<const ChannelConfig> channels, Binder bind) {
  const Owner owner{robot_name, config.send_options.channel};
  SocketAddress source = derive_ip_address(robot_name, config);
  const bool needs_reservation = is_wildcard(source);
  Result<void> result;
  // Returns false if the next port must be tried.
  const auto try_port = [&](std::uint16_t port) {
    source.port = port;
    if (is_configured_port(port, channels)) {
      return false;
    }
    result = bind(source);
    if (result && needs_reservation) {
      record_use(owner, port);
    }
    return result || result.error().code != ErrorCode::address_in_use;
  };
  const bool has_reservation = file_.read_content(
      [&](const Reservations& reservations) { return reservations.owners.contains(owner); });
  for (std::size_t index = 0; has_reservation && index < kCandidateCount; ++index) {
    const std::uint16_t port = derive_port(robot_name, owner.second, index);
    if (const auto found = find_reservation(port);
        found && found->owner == owner && try_port(port)) {
      return result;
    }
  }
  std::multimap<std::uint64_t, std::uint16_t> reserved_ports;  // By Reservation::use_index.
  for (std::size_t index = 0; index < kCandidateCount; ++index) {
    const std::uint16_t port = derive_port(robot_name, owner.second, index);
    if (const auto found = needs_reservation ? find_reservation(port) : std::nullopt) {
      reserved_ports.emplace(found->use_index, port);
    } else if (try_port(port)) {
      return result;
    }
  }
  for (const auto& [use_index, port] : reserved_ports) {
    if (try_port(port)) {
      return result;
    }
  }
  return make_error("nearly all UDP ports from {} are in use; set source_network", kFirstPort);
}

std::optional<PortRegistry::Reservation> PortRegistry::find_reservation(std::uint16_t port) const {
  return file_.read_content([&](const Reservations& reservations) {
    const auto entry = reservations.by_port.find(port);
    return entry == reservations.by_port.end() ? std::nullopt : std::optional{entry->second};
  });
}

void PortRegistry::record_use(const Owner& owner, std::uint16_t port) {
  file_.modify_content([&](Reservations& reservations) {
    const auto entry = reservations.by_port.find(port);
    const bool is_new = entry == reservations.by_port.end() || entry->second.owner != owner;
    reservations.set_owner(port, owner);
    reservations.by_port[port].use_index = ++reservations.use_count;
    return is_new;
  });
}

}  // namespace mpdgram::daemon
