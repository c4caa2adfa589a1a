mpdgram_add_module(history DEPENDS absl::flat_hash_map mpdgram_io mpdgram_wire)
