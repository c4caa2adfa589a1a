mpdgram_add_test(load
  SOURCES load_monitor_test.cpp tick_policy_test.cpp
  DEPENDS mpdgram_endpoint)
