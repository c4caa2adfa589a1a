#include "daemon/port_registry.h"

#include <set>
#include <sstream>

#include "base/error.h"
#include "base/text_file.h"
#include "log/durable_file.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kMaxFileSize = 8 << 20;
/// The kernel picks free ports at random, so this many fail only if nearly all are reserved.
constexpr int kMaxBindAttempts = 256;

}  // namespace

PortRegistry::PortRegistry(const std::filesystem::path& state_directory)
    : path_(state_directory / "channel-ports") {}

Result<void> PortRegistry::load_ports(std::span<const Peer> peers) {
  if (std::error_code error; !std::filesystem::exists(path_, error) && !error) {
    return {};
  }
  const auto text = read_text_file(path_, kMaxFileSize);
  if (!text) {
    return tl::unexpected{text.error()};
  }
  std::set<std::string_view> names;
  for (const Peer& peer : peers) {
    names.insert(peer.name);
  }
  const std::scoped_lock lock{mutex_};
  for (const TextLine& line : split_content_lines(*text)) {
    std::istringstream fields{std::string{line.text}};
    std::string name;
    std::uint16_t channel = 0;
    std::uint16_t port = 0;
    if (!(fields >> name >> channel >> port)) {
      return make_error("{}:{}: expected NAME CHANNEL PORT", path_.string(), line.number);
    }
    reserved_ports_.set(port);
    if (names.contains(name)) {
      ports_[{name, static_cast<ChannelId>(channel)}] = port;
    }
  }
  return {};
}

Result<void> PortRegistry::save_ports() {
  std::unique_lock lock{mutex_};
  const std::uint64_t change_count = change_count_;
  if (change_count == saved_change_count_) {
    return {};
  }
  std::string text = "# NAME CHANNEL PORT: the source port of each robot's channels.\n";
  for (const auto& [key, port] : ports_) {
    fmt::format_to(std::back_inserter(text), "{} {} {}\n", key.first, key.second, port);
  }
  lock.unlock();
  return log::replace_file_durably(path_, std::as_bytes(std::span{text})).map([&] {
    saved_change_count_ = change_count;
  });
}

Result<UdpChannel> PortRegistry::open_channel(const std::string& robot_name,
                                              const ChannelConfig& config) {
  const Key key{robot_name, config.send_options.channel};
  if (const std::uint16_t port = find_port(key); port != 0) {
    if (auto channel = UdpChannel::open(config, port)) {
      return channel;
    }
  }
  for (int attempt = 0; attempt < kMaxBindAttempts; ++attempt) {
    auto channel = UdpChannel::open(config);
    if (!channel || reserve_port(key, channel->get_socket().get_local_address().port)) {
      return channel;
    }
  }
  return make_error("the free UDP ports are reserved in {}; widen net.ipv4.ip_local_port_range",
                    path_.string());
}

std::uint16_t PortRegistry::find_port(const Key& key) {
  const std::scoped_lock lock{mutex_};
  const auto entry = ports_.find(key);
  return entry == ports_.end() ? 0 : entry->second;
}

bool PortRegistry::reserve_port(const Key& key, std::uint16_t port) {
  const std::scoped_lock lock{mutex_};
  if (reserved_ports_.test(port)) {
    return false;
  }
  reserved_ports_.set(port);
  ports_[key] = port;
  ++change_count_;
  return true;
}

}  // namespace mpdgram::daemon
