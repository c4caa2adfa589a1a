mpdgram_add_test(runner
  SOURCES clock_mapping_test.cpp host_report_test.cpp packed_history_test.cpp port_reservation_test.cpp run_plan_test.cpp
          socket_bridge_test.cpp
  DEPENDS mpdgram_runner)
