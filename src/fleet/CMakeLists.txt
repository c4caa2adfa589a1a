mpdgram_add_module(fleet
  SOURCES cookie_issuer.cpp gateway_core.cpp gateway_ranking.cpp gateway_search.cpp
          half_open_table.cpp handshake_attempt.cpp handshake_budget.cpp handshake_packets.cpp
          handshake_payloads.cpp listener.cpp log_batcher.cpp robot_core.cpp robot_registry.cpp
          session.cpp session_table.cpp
  DEPENDS absl::flat_hash_map mpdgram_connection mpdgram_crypto)
