# The part of the API without sockets, which the simulator shares.
mpdgram_add_module(adapter
  SOURCES adapter.cpp path_registry.cpp
  DEPENDS mpdgram_base)
