mpdgram_add_test(checker
  SOURCES promise_windows_test.cpp report_test.cpp sequence_set_test.cpp takeover_violations_test.cpp
          violations_test.cpp
  DEPENDS mpdgram_checker rapidcheck)
