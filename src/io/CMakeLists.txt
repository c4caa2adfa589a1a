mpdgram_add_module(io
  SOURCES arrival_time.cpp child_process.cpp clock.cpp event_sources.cpp file_descriptor.cpp
          native_address.cpp network_state.cpp packet_batch.cpp packet_capture.cpp poller.cpp
          resolver.cpp tracked_host.cpp udp_socket.cpp
  DEPENDS mpdgram_base PkgConfig::mnl Threads::Threads)
