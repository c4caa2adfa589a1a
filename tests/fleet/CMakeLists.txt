add_library(fleet_test_support STATIC hostile_peer.cpp test_fleet.cpp)
target_include_directories(fleet_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fleet_test_support PUBLIC mpdgram_fleet)

mpdgram_add_test(fleet
  SOURCES admission_test.cpp drain_test.cpp failover_test.cpp forgery_test.cpp isolation_test.cpp
          lifecycle_test.cpp
  DEPENDS fleet_test_support)
