#include "daemon/channels/port_registry.h"

#include <sstream>
#include <vector>

#include "base/error.h"
#include "core/crypto/hash.h"
#include "core/wire/byte_io.h"
#include "daemon/config/peer_file.h"
#include "runtime/io/text_file.h"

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
/// host owns all of them, and otherwise the wildcard address. It depends on all of `forward`,
/// so that two fleets with equal robot names can share a host.
SocketAddress derive_ip_address(std::string_view robot_name, const SocketAddress& forward) {
  SocketAddress address{.family = forward.family};
  if (forward.family == AddressFamily::ipv4 && forward.ip[0] == kLoopbackNetwork) {
    const crypto::Digest digest =
        crypto::compute_sha256({std::as_bytes(std::span{forward.ip}),
                                crypto::to_big_endian(forward.port), crypto::to_bytes(robot_name)});
    address.ip = {
        kLoopbackNetwork, static_cast<std::uint8_t>(1 + std::to_integer<int>(digest[0]) % 254),
        std::to_integer<std::uint8_t>(digest[1]), std::to_integer<std::uint8_t>(digest[2])};
  }
  return address;
}

}  // namespace

PortRegistry::PortRegistry(const std::filesystem::path& state_directory)
    : writer_(state_directory / "channel-ports", [this] { return format_ports(); }) {}

Result<void> PortRegistry::load_ports() {
  const auto text = read_optional_text_file(writer_.get_path(), kMaxFileSize);
  if (!text) {
    return tl::unexpected{text.error()};
  }
  const std::scoped_lock lock{mutex_};
  for (const TextLine& line : split_content_lines(*text)) {
    std::istringstream fields{std::string{line.text}};
    std::string name;
    std::uint16_t channel = 0;
    std::uint16_t port = 0;
    if (!(fields >> name >> channel >> port)) {
      return make_error("{}:{}: expected NAME CHANNEL PORT", writer_.get_path().string(),
                        line.number);
    }
    if (!owners_.try_emplace(port, name, static_cast<ChannelId>(channel)).second) {
      return make_error("{}:{}: port {} is repeated", writer_.get_path().string(), line.number,
                        port);
    }
  }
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

std::string PortRegistry::format_ports() {
  std::unique_lock lock{mutex_};
  const std::vector<std::pair<std::uint16_t, Owner>> owners{owners_.begin(), owners_.end()};
  lock.unlock();
  std::string text = "# NAME CHANNEL PORT: the source ports of each robot's channels.\n";
  for (const auto& [port, owner] : owners) {
    fmt::format_to(std::back_inserter(text), "{} {} {}\n", owner.first, owner.second, port);
  }
  return text;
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
      kFirstPort, writer_.get_path().string());
}

bool PortRegistry::is_available(const Owner& owner, std::uint16_t port) {
  const std::scoped_lock lock{mutex_};
  const auto entry = owners_.find(port);
  return entry == owners_.end() || entry->second == owner;
}

bool PortRegistry::reserve_port(const Owner& owner, std::uint16_t port) {
  const std::scoped_lock lock{mutex_};
  const auto [entry, is_new] = owners_.try_emplace(port, owner);
  if (is_new) {
    writer_.request_write();
  }
  return entry->second == owner;
}

std::size_t PortRegistry::count_reserved_ports() {
  const std::scoped_lock lock{mutex_};
  return owners_.size();
}

}  // namespace mpdgram::daemon
