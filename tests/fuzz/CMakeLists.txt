# One line per fuzzer.
mpdgram_add_fuzzer(log_reader SOURCES log_reader_fuzzer.cpp DEPENDS mpdgram_log)
mpdgram_add_fuzzer(takeover_message SOURCES takeover_message_fuzzer.cpp DEPENDS mpdgram_takeover_operator)
mpdgram_add_fuzzer(membership SOURCES membership_fuzzer.cpp DEPENDS mpdgram_membership)
mpdgram_add_fuzzer(packet_parser SOURCES packet_parser_fuzzer.cpp DEPENDS mpdgram_connection)
mpdgram_add_fuzzer(endpoint SOURCES endpoint_fuzzer.cpp DEPENDS endpoint_test_support)
if(MPDGRAM_BUILD_GSTREAMER)
  mpdgram_add_fuzzer(frame_message SOURCES frame_message_fuzzer.cpp DEPENDS mpdgram_gstreamer)
endif()
