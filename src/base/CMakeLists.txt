mpdgram_add_module(base DEPENDS Boost::headers fmt::fmt tl::expected)
string(REPLACE "." "," version_numbers ${PROJECT_VERSION})
target_compile_definitions(mpdgram_base PRIVATE MPDGRAM_VERSION_NUMBERS=${version_numbers})
