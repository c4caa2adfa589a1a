mpdgram_add_module(wire
  SOURCES multipath_options.cpp options.cpp packet.cpp transfer_options.cpp
  DEPENDS mpdgram_base)
