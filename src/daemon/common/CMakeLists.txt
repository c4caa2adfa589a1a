mpdgram_add_module(daemon_common
  DEPENDS absl::flat_hash_map absl::function_ref absl::node_hash_map mpdgram_takeover spdlog::spdlog)
