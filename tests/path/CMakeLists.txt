mpdgram_add_test(path
  SOURCES arrival_log_test.cpp local_queue_test.cpp loss_monitor_test.cpp path_liveness_test.cpp
          prober_test.cpp profile_test.cpp wall_clock_test.cpp
  DEPENDS mpdgram_feedback)
