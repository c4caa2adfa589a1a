mpdgram_add_module(base DEPENDS Boost::headers fmt::fmt tl::expected)
