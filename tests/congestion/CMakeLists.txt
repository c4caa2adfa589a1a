mpdgram_add_test(congestion
  SOURCES controller_test.cpp delay_ramp_test.cpp loss_trend_test.cpp pacer_test.cpp
          policer_model_test.cpp
  DEPENDS transfer_test_support)
