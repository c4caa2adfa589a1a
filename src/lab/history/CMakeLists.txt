mpdgram_add_module(history
  SOURCES history.cpp history_file.cpp history_listing.cpp log_tap.cpp record.cpp record_codec.cpp
          wire_tap.cpp
  DEPENDS absl::flat_hash_map mpdgram_io mpdgram_wire)
