mpdgram_add_module(wire
  SOURCES multipath_options.cpp options.cpp packet.cpp
  DEPENDS mpdgram_base)
