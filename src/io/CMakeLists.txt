mpdgram_add_module(io
  SOURCES arrival_time.cpp clock.cpp event_sources.cpp file_descriptor.cpp native_address.cpp
          packet_batch.cpp poller.cpp resolver.cpp udp_socket.cpp
  DEPENDS mpdgram_base Threads::Threads)
