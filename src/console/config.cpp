#include "console/config.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <nlohmann/json.hpp>

#include "base/channel_set.h"
#include "base/error.h"
#include "base/quote.h"
#include "daemon/config/peer_file.h"
#include "daemon/config/setting_parsers.h"
#include "runtime/io/native_address.h"
#include "runtime/io/resolver.h"

namespace mpdgram::console {
namespace {

/// The settings of `mpdgram operator` that apply to every page.
constexpr auto kStationSettings = std::to_array<std::string_view>(
    {"state_dir", "gateway", "timeout_s", "command_channel_offset", "authority", "fleet", "metrics",
     "log_retention_days", "clock_error_ms", "dscp"});

constexpr ChannelId kDefaultCameraChannel = 10;

Result<std::string> extract_origin(std::string_view url) {
  return parse_origin(url.substr(0, url.find_first_of("/?", url.find("://") + 3)));
}

Result<std::string> parse_grant_url(std::string_view text) {
  if (!extract_origin(text) || !std::ranges::all_of(text, absl::ascii_isgraph)) {
    return make_error("expected a URL such as https://sign-on.example.com/grant, but found {}",
                      quote_text(text));
  }
  return std::string{text};
}

Result<void> publish_page_settings(PageSettings page, Site& site) {
  if (page.camera_channels.empty()) {
    page.camera_channels = {kDefaultCameraChannel};
  }
  if (make_channel_set(page.camera_channels).count() != page.camera_channels.size()) {
    return make_error("camera_channel: a channel is repeated");
  }
  site.page_settings = nlohmann::json{
      {"cameraChannels", page.camera_channels},
      {"commandChannel", page.command_channel},
      {"grantUrl",
       page.grant_url}}.dump();
  if (const auto origin = extract_origin(page.grant_url)) {
    site.security_policy += "; connect-src 'self' " + *origin;
  }
  return {};
}

Result<void> complete_server_config(ServerConfig& server) {
  const SocketAddress& address = server.listen_address;
  const bool has_tls = !server.tls.certificate_path.empty();
  if (has_tls == server.tls.key_path.empty()) {
    return make_error("certificate and certificate_key must be given together");
  }
  if (address.port == 0) {
    return make_error("listen: the port must not be 0, because it is part of the page's origin");
  }
  if (!io::is_loopback(address) && (!has_tls || server.site.origins.empty())) {
    return make_error(
        "listen: {} is not a loopback address, so the console needs --certificate, "
        "--certificate-key and --origin",
        to_string(address));
  }
  if (server.site.origins.empty()) {
    for (const std::string& host :
         {to_string(address), fmt::format("localhost:{}", address.port)}) {
      server.site.origins.push_back(
          parse_origin(fmt::format("{}://{}", has_tls ? "https" : "http", host)).value());
    }
  }
  return check_tls_files(server.tls);
}

}  // namespace

daemon::SettingSpecs list_settings(ConsoleConfig& config) {
  using enum daemon::Occurrence;
  using daemon::parse_file_path;
  using daemon::store_integer;
  using daemon::store_value;
  ServerConfig& server = config.server;
  daemon::SettingSpecs specs{
      {"listen", optional, store_value(server.listen_address, io::resolve_address), "HOST:PORT",
       "The TCP address of the page (default: 127.0.0.1:8080); any but loopback needs TLS"},
      {"origin", any_number, store_value(server.site.origins, parse_origin), "URL",
       "A site whose pages may connect, such as https://console.example.com (default: the "
       "loopback address itself)"},
      {"certificate", optional, store_value(server.tls.certificate_path, parse_file_path), "FILE",
       "The TLS certificate chain, in PEM; reloaded on SIGHUP"},
      {"certificate_key", optional, store_value(server.tls.key_path, parse_file_path), "FILE",
       "Its private key, in PEM"},
      {"issuers", required, store_value(config.issuers.path, parse_file_path), "FILE",
       "The gateways' issuers file; reloaded when it changes"},
      {"audience", optional, store_value(config.issuers.audience, daemon::parse_audience), "NAME",
       "The audience that grants must have, as on the gateways"},
      {"robots", optional, store_value(config.robots_path, parse_file_path), "FILE",
       "The gateways' robots file, from which a page learns the robots of its grant; reloaded "
       "when it changes"},
      {"camera_channel", any_number,
       store_value(config.page.camera_channels, daemon::parse_channel_id), "ID",
       "A camera for the page to show; the wall shows the first (default: 10)"},
      {"command_channel", optional,
       store_value(config.page.command_channel, daemon::parse_channel_id), "ID",
       "Where the page sends the keyboard's and the gamepad's commands (default: 2)"},
      {"grant_url", optional, store_value(config.page.grant_url, parse_grant_url), "URL",
       "A sign-on service that answers GET URL?key=PUBLIC_KEY with a grant for the page"},
      {"max_pages", optional, store_integer(config.max_page_count, 1, 10'000), "N",
       "Further pages are refused as \"full\" (default: 256)"},
      {"workers", optional, store_integer(config.worker_count, 1, 64), "N",
       "The most threads that the pages' packets use (default: one per core, at most 8)"}};
  for (daemon::SettingSpec& spec : daemon::list_settings(config.station)) {
    if (std::ranges::count(kStationSettings, spec.name) > 0) {
      spec.occurrence = spec.name == "state_dir" ? required : spec.occurrence;
      specs.push_back(std::move(spec));
    }
  }
  return specs;
}

Result<void> complete_config(ConsoleConfig& config) {
  RobotConfig& endpoint = config.station.endpoint;
  endpoint.private_key = generate_private_key();  // Only for the checks.
  auto robots = daemon::load_peers(config.robots_path, {});
  return check_all(publish_page_settings(config.page, config.server.site),
                   complete_server_config(config.server), daemon::complete_config(config.station),
                   daemon::load_issuers(config.issuers, endpoint.fleet_name), robots)
      .map([&] { config.robots = std::move(*robots); });
}

}  // namespace mpdgram::console
