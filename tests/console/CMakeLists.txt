mpdgram_add_test(console
  SOURCES connection_test.cpp input_test.cpp last_hop_test.cpp session_test.cpp video_test.cpp
  DEPENDS mpdgram_console)
