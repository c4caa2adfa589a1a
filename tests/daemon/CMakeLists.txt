mpdgram_add_test(daemon
  SOURCES config_test.cpp control_message_test.cpp health_monitor_test.cpp robot_selector_test.cpp
          relay_feedback_test.cpp
          lease_test.cpp operator_relay_test.cpp
          peer_file_test.cpp port_registry_test.cpp status_test.cpp udp_channel_test.cpp
  DEPENDS mpdgram_daemon_services)
