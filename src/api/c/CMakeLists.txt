mpdgram_add_module(c_api DEPENDS absl::inlined_vector mpdgram_api mpdgram_client)
target_compile_definitions(mpdgram_c_api PRIVATE MPDGRAM_VERSION="${PROJECT_VERSION}")
