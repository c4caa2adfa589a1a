mpdgram_add_module(report DEPENDS absl::strings mpdgram_emulation nlohmann_json::nlohmann_json)
