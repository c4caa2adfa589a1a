mpdgram_add_test(regression
  SOURCES faultless_path_test.cpp lifetime_mix_test.cpp message_test.cpp open_sender_issues_test.cpp
          overload_test.cpp path_failover_test.cpp reorder_wait_test.cpp recovery_test.cpp preemption_test.cpp relayed_batch_test.cpp
          planned_move_test.cpp gateway_fault_test.cpp gateway_list_test.cpp scenario_test.cpp sender_test.cpp takeover_test.cpp
          command_latency_test.cpp fair_channel_test.cpp throttled_primary_test.cpp host_stall_test.cpp
          observer_test.cpp operator_route_test.cpp lease_edge_test.cpp zone_test.cpp published_rate_test.cpp
  DEPENDS mpdgram_simulator)
target_compile_definitions(regression_test
  PRIVATE MPDGRAM_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
