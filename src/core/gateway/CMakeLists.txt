mpdgram_add_module(gateway
  DEPENDS absl::node_hash_map mpdgram_handshake mpdgram_load mpdgram_membership)
