mpdgram_add_module(daemon_status
  DEPENDS mpdgram_daemon_ports mpdgram_endpoint nlohmann_json::nlohmann_json prometheus-cpp::core
          absl::strings ZLIB::ZLIB)
