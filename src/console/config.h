#pragma once

#include "console/server/web_server.h"
#include "daemon/config/config.h"
#include "daemon/config/issuer_reloader.h"

namespace mpdgram::console {

/// What the built-in page reads from /settings.json.
struct PageSettings {
  std::vector<ChannelId> camera_channels;  ///< Empty: the default.
  ChannelId command_channel = 2;
  std::string grant_url;  ///< Empty without a sign-on service.
};

struct ConsoleConfig {
  /// What the pages' operators share. Each has a key and a state directory of its own.
  daemon::OperatorServiceConfig station;
  ServerConfig server{parse_socket_address("127.0.0.1:8080").value()};
  PageSettings page;
  daemon::IssuerSettings issuers;
  std::filesystem::path robots_path;
  std::vector<Peer> robots;  ///< The content of `robots_path` at the start.
  std::size_t max_page_count = 256;
  std::size_t worker_count = std::min<std::size_t>(count_usable_processors(), 8);
};

/// The handlers of the result write to `config`, which must outlive them.
[[nodiscard]] daemon::SettingSpecs list_settings(ConsoleConfig& config);
/// Loads and checks the files, and supplies the default origins.
[[nodiscard]] Result<void> complete_config(ConsoleConfig& config);

}  // namespace mpdgram::console
