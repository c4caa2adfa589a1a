mpdgram_add_module(client DEPENDS absl::btree absl::flat_hash_map mpdgram_ipc)
