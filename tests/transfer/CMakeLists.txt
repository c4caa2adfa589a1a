add_library(transfer_test_support STATIC transfer_pair.cpp)
target_include_directories(transfer_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(transfer_test_support PUBLIC mpdgram_connection GTest::gmock)

mpdgram_add_test(transfer
  SOURCES admission_test.cpp age_bound_test.cpp delivery_report_test.cpp faulty_peer_test.cpp
          back_pressure_test.cpp loss_hint_test.cpp loss_timer_test.cpp message_test.cpp reassembler_test.cpp
          outcome_test.cpp path_state_test.cpp rate_publisher_test.cpp receive_limit_test.cpp
  DEPENDS transfer_test_support rapidcheck)
