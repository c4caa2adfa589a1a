mpdgram_add_module(application
  SOURCES clock_error.cpp fleet_identity.cpp offer_schedule.cpp payload.cpp
          recording_application.cpp test_application.cpp
  DEPENDS mpdgram_crypto mpdgram_history mpdgram_scenario)
