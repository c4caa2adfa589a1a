mpdgram_add_test(daemon
  SOURCES record_serializer_test.cpp config_test.cpp response_server_test.cpp robot_identity_test.cpp
          metrics_response_test.cpp peer_file_test.cpp port_registry_test.cpp status_test.cpp
  DEPENDS mpdgram_daemon_services)
mpdgram_add_test(channels
  SOURCES consumer_queue_test.cpp discard_history_test.cpp egress_tracker_test.cpp
          private_network.cpp socket_inspector_test.cpp udp_channel_test.cpp
  DEPENDS mpdgram_daemon_services)
