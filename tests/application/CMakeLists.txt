mpdgram_add_test(application
  SOURCES offer_schedule_test.cpp payload_test.cpp
  DEPENDS mpdgram_application)
