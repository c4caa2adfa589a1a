mpdgram_add_module(congestion
  SOURCES ccid2.cpp controller.cpp delay_target.cpp
  DEPENDS mpdgram_estimation)
