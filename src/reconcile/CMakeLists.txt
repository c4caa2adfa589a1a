mpdgram_add_module(reconcile
  SOURCES direction_join.cpp output.cpp reconciler.cpp survey.cpp
  DEPENDS mpdgram_crypto mpdgram_log nlohmann_json::nlohmann_json)
