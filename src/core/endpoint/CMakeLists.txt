mpdgram_add_module(endpoint DEPENDS absl::btree absl::flat_hash_map mpdgram_connection)
