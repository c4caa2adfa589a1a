find_package(prometheus-cpp CONFIG REQUIRED)

mpdgram_add_module(daemon
  SOURCES
    # Settings and files
    config.cpp peer_file.cpp peer_reloader.cpp setting_parsers.cpp settings.cpp
    # UDP channels
    channel_header.cpp channel_set.cpp port_registry.cpp udp_channel.cpp
    # Operator takeover
    control_message.cpp lease.cpp lease_client.cpp operator_relay.cpp relay_receiver.cpp
    # Observability
    logging.cpp metrics.cpp path_logger.cpp snapshot.cpp status_json.cpp status_report.cpp
    status_socket.cpp status_view.cpp
    # Processes
    gateway_daemon.cpp gateway_service.cpp operator_service.cpp robot_service.cpp supervisor.cpp
    worker.cpp
  DEPENDS mpdgram_api absl::flat_hash_map absl::function_ref absl::node_hash_map
          Boost::headers nlohmann_json::nlohmann_json prometheus-cpp::pull spdlog::spdlog
          tomlplusplus::tomlplusplus)
