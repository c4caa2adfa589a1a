mpdgram_add_module(reorder
  SOURCES policy.cpp reorder_buffer.cpp
  DEPENDS mpdgram_base)
