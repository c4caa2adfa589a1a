mpdgram_add_test(takeover
  SOURCES command_gap_test.cpp control_message_test.cpp downlink_writer_test.cpp health_monitor_test.cpp lease_test.cpp
          relay_feedback_test.cpp relay_connection_test.cpp relay_isolation_test.cpp relay_observer_test.cpp
          relay_grant_test.cpp relay_test.cpp robot_selector_test.cpp
          station_endpoint_test.cpp stream_test.cpp operator_station_test.cpp uplink_writer_test.cpp
  DEPENDS mpdgram_takeover_lease mpdgram_takeover_operator mpdgram_takeover_relay)
