mpdgram_add_test(estimation
  SOURCES arrival_test.cpp path_model_test.cpp sent_packets_test.cpp shared_queue_test.cpp
  DEPENDS mpdgram_estimation)
