mpdgram_add_module(base
  SOURCES address.cpp names.cpp random_source.cpp text_file.cpp
  DEPENDS Boost::headers fmt::fmt tl::expected)
