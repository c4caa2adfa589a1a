#include "daemon/port_registry.h"

#include <sstream>

#include "base/error.h"
#include "base/text_file.h"
#include "crypto/hash.h"
#include "daemon/peer_file.h"
#include "log/durable_file.h"
#include "wire/byte_io.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kMaxFileSize = 8 << 20;
/// The upper half of the ports, where no service expects a particular one to be free.
constexpr std::size_t kFirstPort = 32768;
constexpr std::size_t kPortCount = 32768;
/// The remainder is for the robots of a longer robots file that do connect.
constexpr std::size_t kMaxAssignedPortCount = kPortCount / 4 * 3;
/// This many hashed ports have other owners only if nearly all ports are reserved.
constexpr std::size_t kCandidateCount = 256;
/// More consecutive failures than this have a cause other than the port.
constexpr int kMaxOpenFailureCount = 16;
constexpr std::uint8_t kLoopbackNetwork = 127;

std::uint16_t derive_port(std::string_view robot_name, ChannelId channel,
                          std::size_t candidate_index) {
  const crypto::Digest digest = crypto::compute_sha256({crypto::to_big_endian(channel),
                                                        crypto::to_big_endian(candidate_index),
                                                        crypto::to_bytes(robot_name)});
  const auto hash = wire::ByteReader{digest}.read_integer<std::uint16_t>();
  return static_cast<std::uint16_t>(kFirstPort + hash % kPortCount);
}

/// Returns an address from 127.1.0.0 to 127.254.255.255 if `forward` is on IPv4 loopback, where the
/// host owns all of them, and otherwise the wildcard address. It depends on the port of `forward`,
/// so that two fleets with equal robot names can share a host.
SocketAddress derive_ip_address(std::string_view robot_name, const SocketAddress& forward) {
  SocketAddress address{.family = forward.family};
  if (forward.family == AddressFamily::ipv4 && forward.ip[0] == kLoopbackNetwork) {
    const crypto::Digest digest =
        crypto::compute_sha256({crypto::to_big_endian(forward.port), crypto::to_bytes(robot_name)});
    address.ip = {
        kLoopbackNetwork, static_cast<std::uint8_t>(1 + std::to_integer<int>(digest[0]) % 254),
        std::to_integer<std::uint8_t>(digest[1]), std::to_integer<std::uint8_t>(digest[2])};
  }
  return address;
}

}  // namespace

PortRegistry::PortRegistry(const std::filesystem::path& state_directory)
    : path_(state_directory / "channel-ports") {}

Result<void> PortRegistry::load_ports() {
  const auto text = read_optional_text_file(path_, kMaxFileSize);
  if (!text) {
    return tl::unexpected{text.error()};
  }
  for (const TextLine& line : split_content_lines(*text)) {
    std::istringstream fields{std::string{line.text}};
    std::string name;
    std::uint16_t channel = 0;
    std::uint16_t port = 0;
    if (!(fields >> name >> channel >> port)) {
      return make_error("{}:{}: expected NAME CHANNEL PORT", path_.string(), line.number);
    }
    if (!reserve_port({name, static_cast<ChannelId>(channel)}, port)) {
      return make_error("{}:{}: port {} is repeated", path_.string(), line.number, port);
    }
  }
  saved_port_count_ = count_reserved_ports();
  return {};
}

void PortRegistry::assign_ports(std::span<const Peer> peers,
                                std::span<const ChannelConfig> channels) {
  const auto assign_port = [this](const Owner& owner) {
    for (std::size_t index = 0; index < kCandidateCount; ++index) {
      if (reserve_port(owner, derive_port(owner.first, owner.second, index))) {
        return;
      }
    }
  };
  for (const Peer& peer : peers) {
    if (!get_operator_name(peer) && count_reserved_ports() < kMaxAssignedPortCount) {
      for (const ChannelConfig& config : channels) {
        assign_port({peer.name, config.send_options.channel});
      }
    }
  }
}

Result<void> PortRegistry::save_ports() {
  std::unique_lock lock{mutex_};
  const std::size_t port_count = owners_.size();
  if (port_count == saved_port_count_) {
    return {};
  }
  std::string text = "# NAME CHANNEL PORT: the source ports of each robot's channels.\n";
  for (const auto& [port, owner] : owners_) {
    fmt::format_to(std::back_inserter(text), "{} {} {}\n", owner.first, owner.second, port);
  }
  lock.unlock();
  return log::replace_file_durably(path_, std::as_bytes(std::span{text})).map([&] {
    saved_port_count_ = port_count;
  });
}

Result<UdpChannel> PortRegistry::open_channel(const std::string& robot_name,
                                              const ChannelConfig& config) {
  const Owner owner{robot_name, config.send_options.channel};
  SocketAddress source = derive_ip_address(robot_name, *config.forward);
  int failure_count = 0;
  for (std::size_t index = 0; index < kCandidateCount; ++index) {
    source.port = derive_port(robot_name, owner.second, index);
    if (!is_available(owner, source.port)) {
      continue;
    }
    auto channel = UdpChannel::open(config, source);
    if (channel ? reserve_port(owner, source.port) : ++failure_count > kMaxOpenFailureCount) {
      return channel;
    }
  }
  return make_error(
      "the UDP ports from {} are reserved in {}; stop the gateway and delete the lines of robots "
      "that no longer exist",
      kFirstPort, path_.string());
}

bool PortRegistry::is_available(const Owner& owner, std::uint16_t port) {
  const std::scoped_lock lock{mutex_};
  const auto entry = owners_.find(port);
  return entry == owners_.end() || entry->second == owner;
}

bool PortRegistry::reserve_port(const Owner& owner, std::uint16_t port) {
  const std::scoped_lock lock{mutex_};
  return owners_.try_emplace(port, owner).first->second == owner;
}

std::size_t PortRegistry::count_reserved_ports() {
  const std::scoped_lock lock{mutex_};
  return owners_.size();
}

}  // namespace mpdgram::daemon
