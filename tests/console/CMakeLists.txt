mpdgram_add_test(console
  SOURCES input_test.cpp last_hop_test.cpp session_test.cpp video_test.cpp
  DEPENDS mpdgram_console)
