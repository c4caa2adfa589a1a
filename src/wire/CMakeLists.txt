mpdgram_add_module(wire
  SOURCES control_options.cpp multipath_options.cpp options.cpp packet.cpp transfer_options.cpp
  DEPENDS mpdgram_base)
