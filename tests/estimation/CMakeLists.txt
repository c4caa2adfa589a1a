mpdgram_add_test(estimation
  SOURCES arrival_test.cpp flight_test.cpp shared_queue_test.cpp
  DEPENDS mpdgram_estimation)
