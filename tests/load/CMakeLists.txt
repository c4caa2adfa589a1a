mpdgram_add_test(load
  SOURCES cpu_share_test.cpp fair_share_test.cpp fleet_recovery_test.cpp load_monitor_test.cpp
          open_load_issues_test.cpp overload_test.cpp tick_policy_test.cpp
  DEPENDS endpoint_test_support mpdgram_simulator)
