mpdgram_add_test(clients
  SOURCES client_port_test.cpp client_session_test.cpp client_state_test.cpp
          message_codec_test.cpp rate_allocator_test.cpp transmission_table_test.cpp
  DEPENDS mpdgram_client mpdgram_daemon_clients)
