mpdgram_add_module(ipc DEPENDS absl::inlined_vector mpdgram_io mpdgram_wire)
