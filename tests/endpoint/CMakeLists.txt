add_library(endpoint_test_support STATIC hostile_peer.cpp test_fleet.cpp)
target_include_directories(endpoint_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(endpoint_test_support PUBLIC mpdgram_gateway mpdgram_robot)

mpdgram_add_test(endpoint
  SOURCES admission_test.cpp bad_path_test.cpp balance_test.cpp drain_test.cpp duplicate_key_test.cpp
          epoch_test.cpp event_order_test.cpp failover_test.cpp faulty_gateway_test.cpp
          forgery_test.cpp gateway_recovery_test.cpp
          reachability_test.cpp handover_test.cpp health_report_test.cpp hold_test.cpp incident_detector_test.cpp
          isolation_test.cpp lifecycle_test.cpp move_reader_test.cpp placement_test.cpp peer_directory_test.cpp
          settlement_test.cpp slicing_test.cpp slow_gateway_test.cpp timer_heap_test.cpp uplink_hold_test.cpp
  DEPENDS endpoint_test_support)
