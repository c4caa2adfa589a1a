mpdgram_add_module(daemon_status
  DEPENDS mpdgram_daemon_channels mpdgram_endpoint nlohmann_json::nlohmann_json prometheus-cpp::core
          absl::strings ZLIB::ZLIB)
