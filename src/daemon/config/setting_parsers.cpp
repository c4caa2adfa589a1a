#include "daemon/config/setting_parsers.h"

#include <algorithm>
#include <fstream>

#include <boost/algorithm/string/trim.hpp>

#include "base/address_checks.h"
#include "base/error.h"
#include "base/host_name.h"
#include "base/quote.h"
#include "daemon/common/channel_ids.h"
#include "runtime/io/native_address.h"
#include "runtime/io/resolver.h"

namespace mpdgram::daemon {
namespace {

using std::chrono::milliseconds;
using enum Occurrence;

Result<std::string> copy_text(std::string_view text) { return std::string{text}; }

Result<std::string> validate_path_name(std::string_view text) {
  if (text.find('/') != std::string_view::npos) {
    return make_error("{} contains \"/\"", quote_text(text));
  }
  return std::string{text};
}

Result<std::string> validate_bind_address(std::string_view text) {
  return parse_socket_address(text) ? copy_text(text) : validate_ip_address(text);
}

Result<std::string> validate_remote_address(std::string_view text) {
  return parse_host_port(text).and_then([&](const HostPort& address) -> Result<std::string> {
    if (address.port == 0) {
      return make_error("{}: the port of a destination must not be 0", quote_text(text));
    }
    return std::string{text};
  });
}

/// On a gateway, only IPv4 loopback has a source address for each robot.
Result<SocketAddress> resolve_preferring_ipv4_loopback(std::string_view text) {
  return io::resolve_addresses(text).map([](const std::vector<SocketAddress>& addresses) {
    return std::ranges::max(addresses, {}, [](const SocketAddress& address) {
      return address.family == AddressFamily::ipv4 && io::is_loopback(address);
    });
  });
}

using AddressResolver = Result<SocketAddress> (*)(std::string_view);

Result<SocketAddress> resolve_forward_address(std::string_view text, AddressResolver resolve) {
  auto address = validate_remote_address(text).and_then(resolve);
  if (address && is_wildcard(*address)) {
    return make_error("{}: a wildcard address is not a destination; use 127.0.0.1",
                      quote_text(text));
  }
  return address;
}

SettingHandler store_forward(ChannelConfig& channel, AddressResolver resolve) {
  return store_value(channel.forward, [&channel, resolve](std::string_view text) {
    channel.forward_host = parse_socket_address(text) ? "" : text;
    return resolve_forward_address(text, resolve);
  });
}

Result<Ipv4Network> parse_source_network(std::string_view text) {
  // With fewer addresses, two robots would too often have the same address and port.
  for (unsigned prefix_length = 4; prefix_length <= 12; ++prefix_length) {
    const std::string suffix = fmt::format("/{}", prefix_length);
    const auto address = parse_ip_address(text.substr(0, text.size() - suffix.size()));
    if (text.ends_with(suffix) && address && address->family == AddressFamily::ipv4) {
      return Ipv4Network{ntohl(io::to_native_address(*address).ipv4.sin_addr.s_addr),
                         ~std::uint32_t{0} >> prefix_length};
    }
  }
  return make_error(
      "{} is not an IPv4 network with a prefix length from 4 to 12, such as 10.64.0.0/10",
      quote_text(text));
}

Result<ReceiptMode> parse_receipt_mode(std::string_view text) {
  if (text == "exec") {
    return ReceiptMode::exec;
  }
  if (const auto is_enabled = parse_boolean(text)) {
    return *is_enabled ? ReceiptMode::always : ReceiptMode::never;
  }
  return make_error("expected exec, true or false, but found {}", quote_text(text));
}

Result<void> reject_trust_network(const Setting& setting) {
  return make_setting_error(
      setting,
      "no longer exists: delete it, and datagrams count as forwarded; for the outcome delivered, "
      "set receipts=true and start the application with mpdgram exec");
}

/// Replaces a `forward` that `listen` cannot reach with another address of the host, if it has one.
bool match_listen_family(ChannelConfig& channel) {
  if (!channel.forward || can_forward_to(channel, *channel.forward)) {
    return true;
  }
  for (const SocketAddress& address :
       io::resolve_addresses(channel.forward_host).value_or(std::vector<SocketAddress>{})) {
    if (can_forward_to(channel, address)) {
      channel.forward = address;
      return true;
    }
  }
  return false;
}

/// Parses the fields that every channel has, and those in `specs`, which refer to `channel` too.
Result<void> parse_channel(const Setting& setting, SettingSpecs specs, ChannelConfig& channel,
                           const std::vector<ChannelConfig>& earlier_channels) {
  SendOptions& options = channel.send_options;
  specs.insert(specs.begin(), {"id", required, store_value(options.channel, parse_channel_id)});
  specs.insert(specs.end(),
               {{"priority", optional, store_value(options.priority, parse_priority)},
                {"lifetime_ms", optional,
                 store_duration<milliseconds>(options.lifetime, kMinLifetime / milliseconds{1},
                                              kMaxLifetime / milliseconds{1})},
                {"header", optional, store_value(channel.has_header, parse_boolean)},
                {"batch", optional, store_value(channel.batches_bursts, parse_boolean)},
                {"receipts", optional, store_value(channel.receipt_mode, parse_receipt_mode)},
                {"trust_network", optional, reject_trust_network}});
  if (auto result = apply_fields(specs, setting); !result) {
    return result;
  }
  if (!match_listen_family(channel)) {
    return make_setting_error(setting, "forward has no address in the address family of listen");
  }
  if (channel.listen == channel.forward) {
    return make_setting_error(setting, channel.listen ? "listen and forward must differ"
                                                      : "the key listen or forward is required");
  }
  for (const ChannelConfig& earlier : earlier_channels) {
    if (earlier.send_options.channel == options.channel) {
      return make_setting_error(setting, fmt::format("id {} is used twice", options.channel));
    }
  }
  return {};
}

}  // namespace

Result<std::filesystem::path> parse_file_path(const Setting& setting) {
  return setting.base_directory / setting.text;
}

Result<std::filesystem::path> parse_capture_path(const Setting& setting) {
  constexpr int kFirstPcapByte = 0xA1;
  auto path = parse_file_path(setting);
  std::error_code error;
  if (std::filesystem::is_regular_file(*path, error) && !std::filesystem::is_empty(*path, error) &&
      std::ifstream{*path}.get() != kFirstPcapByte) {
    return make_error("would overwrite {}, which is not an earlier capture", path->string());
  }
  return path;
}

Result<PrivateKey> load_key_setting(const Setting& setting) {
  if (std::error_code error; boost::trim_right_copy(setting.text).ends_with('=') &&
                             !std::filesystem::exists(*parse_file_path(setting), error)) {
    // The usual error would copy the secret to the log.
    return make_error("expected the path of a key file, but found a key");
  }
  return parse_file_path(setting).and_then(load_private_key);
}

Result<ChannelId> parse_channel_id(std::string_view text) {
  return parse_integer(text, 0, kMaxChannelId).map([](auto id) {
    return static_cast<ChannelId>(id);
  });
}

Result<GatewayAddress> parse_gateway_address(std::string_view text) {
  const auto separator = text.find('@');
  if (separator == std::string_view::npos) {
    return make_error("{} is not of the form PUBLIC_KEY@HOST:PORT", quote_text(text));
  }
  return parse_public_key(text.substr(0, separator)).and_then([&](const PublicKey& key) {
    return validate_remote_address(text.substr(separator + 1)).map([&](const std::string& address) {
      return GatewayAddress{key, address};
    });
  });
}

Result<std::string> validate_host_port(std::string_view text) {
  return parse_host_port(text).map([&](const HostPort&) { return std::string{text}; });
}

Result<std::string> validate_ip_address(std::string_view text) {
  return parse_ip_address(text).map([&](const SocketAddress&) { return std::string{text}; });
}

SettingHandler store_path(std::vector<PathConfig>& paths) {
  return [&paths](const Setting& setting) -> Result<void> {
    PathConfig path;
    const SettingSpecs specs{
        {"name", required, store_value(path.name, validate_path_name)},
        {"device", optional, store_value(path.device, copy_text)},
        {"bind", optional, store_value(path.bind, validate_bind_address)},
        {"via", any_number, store_value(path.via, validate_remote_address)},
        {"priority", optional, store_integer(path.priority, 0, kMaxPathPriority)},
        {"metered", optional, store_value(path.is_metered, parse_boolean)},
        {"socket_queue", optional, store_value(path.reads_socket_queue, parse_boolean)}};
    if (auto result = apply_fields(specs, setting); !result) {
      return result;
    }
    if (std::ranges::find(paths, path.name, &PathConfig::name) != paths.end()) {
      return make_setting_error(setting,
                                fmt::format("the name {} is used twice", quote_text(path.name)));
    }
    paths.push_back(path);
    return {};
  };
}

SettingHandler store_gateway_channel(std::vector<ChannelConfig>& channels) {
  return [&channels](const Setting& setting) {
    ChannelConfig channel;
    const SettingSpecs specs{
        {"forward", required, store_forward(channel, resolve_preferring_ipv4_loopback)},
        {"source_network", optional, store_value(channel.source_network, parse_source_network)}};
    return parse_channel(setting, specs, channel, channels).map([&] {
      channels.push_back(channel);
    });
  };
}

SettingHandler store_client_channel(std::vector<ChannelConfig>& channels) {
  return [&channels](const Setting& setting) {
    ChannelConfig channel;
    const SettingSpecs specs{{"listen", optional, store_value(channel.listen, io::resolve_address)},
                             {"forward", optional, store_forward(channel, io::resolve_address)}};
    return parse_channel(setting, specs, channel, channels).map([&] {
      channels.push_back(channel);
    });
  };
}

}  // namespace mpdgram::daemon
