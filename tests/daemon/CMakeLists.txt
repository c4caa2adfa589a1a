mpdgram_add_test(daemon
  SOURCES record_serializer_test.cpp config_test.cpp response_server_test.cpp robot_identity_test.cpp
          metrics_response_test.cpp peer_file_test.cpp port_registry_test.cpp status_test.cpp
          worker_placement_test.cpp worker_pool_test.cpp
  DEPENDS mpdgram_daemon_services)
mpdgram_add_test(channels
  SOURCES consumer_monitor_test.cpp consumer_queue_test.cpp ingress_test.cpp receipt_mode_test.cpp
          receipt_test.cpp socket_inspector_test.cpp system_host_test.cpp udp_channel_test.cpp
          virtual_host.cpp
  DEPENDS mpdgram_daemon_channels)
