# The part of the API without sockets, which the simulator shares.
mpdgram_add_module(adapter
  SOURCES adapter.cpp path_registry.cpp
  DEPENDS mpdgram_base)

mpdgram_add_module(api
  SOURCES background_file_writer.cpp epoch_history_file.cpp path_binder.cpp path_discovery.cpp
          path_monitor.cpp socket_driver.cpp socket_gateway.cpp socket_robot.cpp socket_table.cpp
          worker_sockets.cpp
  DEPENDS mpdgram_adapter mpdgram_crypto mpdgram_fleet mpdgram_io mpdgram_log)
