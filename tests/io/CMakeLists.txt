mpdgram_add_test(io
  SOURCES arrival_time_test.cpp clock_test.cpp cpu_quota_test.cpp poller_test.cpp tracked_host_test.cpp
          text_file_test.cpp udp_socket_test.cpp
  DEPENDS mpdgram_io)
