mpdgram_add_module(reconcile
  DEPENDS absl::flat_hash_map mpdgram_crypto mpdgram_log nlohmann_json::nlohmann_json ZLIB::ZLIB)
