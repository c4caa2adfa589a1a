mpdgram_add_test(clients SOURCES message_codec_test.cpp rate_allocator_test.cpp
                 send_registry_test.cpp DEPENDS mpdgram_daemon_clients)
