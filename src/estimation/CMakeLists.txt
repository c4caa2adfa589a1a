mpdgram_add_module(estimation
  SOURCES arrival_meter.cpp black_hole_detector.cpp delay_predictor.cpp flight.cpp loss_detector.cpp
          queue_correlator.cpp surge_detector.cpp
  DEPENDS mpdgram_wire)
