mpdgram_add_module(subflow
  SOURCES feature_negotiation.cpp
  DEPENDS mpdgram_wire)
