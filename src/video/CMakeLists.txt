mpdgram_add_module(video DEPENDS tl::expected)
set_target_properties(mpdgram_video PROPERTIES CXX_VISIBILITY_PRESET hidden)
