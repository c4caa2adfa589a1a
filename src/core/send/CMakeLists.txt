mpdgram_add_module(send DEPENDS absl::flat_hash_map mpdgram_path)
