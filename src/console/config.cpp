#include "console/config.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "daemon/config/peer_file.h"
#include "daemon/config/setting_parsers.h"
#include "runtime/io/native_address.h"
#include "runtime/io/resolver.h"
#include "runtime/io/text_file.h"

namespace mpdgram::console {
namespace {

/// The settings of `mpdgram operator` that apply to every page.
constexpr auto kStationSettings = std::to_array<std::string_view>(
    {"state_dir", "gateway", "timeout_s", "command_channel_offset", "authority", "fleet", "metrics",
     "log_retention_days", "clock_error_ms", "dscp"});

Result<std::string> load_page_settings(const Setting& setting) {
  constexpr std::size_t kMaxSize = std::size_t{64} * 1024;
  return daemon::parse_file_path(setting).and_then([](const std::filesystem::path& path) {
    auto text = read_text_file(path, kMaxSize);
    if (text && !nlohmann::json::parse(*text, nullptr, false).is_object()) {
      text = make_error("{}: expected a JSON object", path.string());
    }
    return text;
  });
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
      {"page_settings", optional, store_value(server.site.page_settings, load_page_settings),
       "FILE", "A JSON object with the page's channels, which anyone can read at /settings.json"},
      {"max_pages", optional, store_integer(config.max_page_count, 1, 10'000), "N",
       "Further pages are refused as \"full\" (default: 256)"},
      {"workers", optional, store_integer(config.worker_count, 1, 64), "N",
       "The number of packet threads (default: one per core, at most 8)"}};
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
  return check_all(complete_server_config(config.server), daemon::complete_config(config.station),
                   daemon::load_issuers(config.issuers, endpoint.fleet_name), robots)
      .map([&] { config.robots = std::move(*robots); });
}

}  // namespace mpdgram::console
