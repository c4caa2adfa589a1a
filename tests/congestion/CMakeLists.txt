mpdgram_add_test(congestion
  SOURCES controller_test.cpp loss_trend_test.cpp pacer_test.cpp queue_trend_test.cpp
          reduction_test.cpp
  DEPENDS transfer_test_support)
