#pragma once

// Parsers and handlers for the types of values in the daemons' settings.

#include <chrono>

#include "daemon/config/config.h"

namespace mpdgram::daemon {

[[nodiscard]] Result<std::filesystem::path> parse_file_path(const Setting& setting);
/// Like parse_file_path, but fails if a packet capture would replace a file of another type.
[[nodiscard]] Result<std::filesystem::path> parse_capture_path(const Setting& setting);
/// Reads the private key in the file that `setting` names.
[[nodiscard]] Result<PrivateKey> load_key_setting(const Setting& setting);
[[nodiscard]] Result<ChannelId> parse_channel_id(std::string_view text);
/// Parses "PUBLIC_KEY@HOST:PORT".
[[nodiscard]] Result<GatewayAddress> parse_gateway_address(std::string_view text);

// These return `text` if it is valid. The endpoint would reject it too, but without file and line.
[[nodiscard]] Result<std::string> validate_host_port(std::string_view text);
[[nodiscard]] Result<std::string> validate_ip_address(std::string_view text);

[[nodiscard]] SettingHandler store_path(std::vector<PathConfig>& paths);
/// Handles a channel with `forward` and without `listen`.
[[nodiscard]] SettingHandler store_gateway_channel(std::vector<ChannelConfig>& channels);
/// Handles a channel of a robot or an operator, which has `listen`, `forward` or both.
[[nodiscard]] SettingHandler store_client_channel(std::vector<ChannelConfig>& channels);

/// Returns a handler for a number of `Unit` from `minimum` to `maximum`, stored as `Stored`.
template <typename Unit, typename Stored = Duration, typename Target>
[[nodiscard]] SettingHandler store_duration(Target& target, double minimum, double maximum) {
  return store_value(target, [=](std::string_view text) {
    return parse_number(text, minimum, maximum).map([](double count) {
      return std::chrono::round<Stored>(count * Unit{1});
    });
  });
}

}  // namespace mpdgram::daemon
