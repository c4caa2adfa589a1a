mpdgram_add_module(congestion
  SOURCES ccid2.cpp controller.cpp delay_target.cpp loss_limiter.cpp queue_drain.cpp
          step_detector.cpp
  DEPENDS mpdgram_estimation)
