mpdgram_add_module(emulation
  DEPENDS absl::btree absl::strings mpdgram_io mpdgram_wire nlohmann_json::nlohmann_json)
