mpdgram_add_module(scheduler
  SOURCES deadline.cpp scheduler.cpp
  DEPENDS mpdgram_base)
