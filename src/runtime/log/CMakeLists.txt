mpdgram_add_module(log DEPENDS absl::flat_hash_map mpdgram_io mpdgram_wire)
