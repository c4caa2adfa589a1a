mpdgram_add_test(api
  SOURCES epoch_history_test.cpp gateway_store_test.cpp loopback_test.cpp open_test.cpp
          path_discovery_test.cpp revocation_search_test.cpp
          thread_link_test.cpp worker_sockets_test.cpp
  DEPENDS mpdgram_api mpdgram_process)

mpdgram_add_test(gateway_learning SOURCES membership_test.cpp DEPENDS mpdgram_api mpdgram_process)

mpdgram_add_test(web_server SOURCES web_server_test.cpp DEPENDS mpdgram_console_server mpdgram_process)

mpdgram_add_test(steady_state SOURCES steady_state_test.cpp DEPENDS mpdgram_api mpdgram_process OpenSSL::Crypto)
target_link_options(steady_state_test PRIVATE LINKER:--wrap=_Znwm,--wrap=pthread_mutex_lock)

add_executable(exit_order exit_order.cpp)
target_include_directories(exit_order PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(exit_order PRIVATE mpdgram::mpdgram OpenSSL::Crypto)
add_test(NAME ExitOrder.WithInstalledCiphers COMMAND exit_order)
add_test(NAME ExitOrder.WithIncompatibleIpsecMb COMMAND exit_order)
set_tests_properties(ExitOrder.WithInstalledCiphers ExitOrder.WithIncompatibleIpsecMb
                     PROPERTIES LABELS api TIMEOUT 60)
set_tests_properties(ExitOrder.WithIncompatibleIpsecMb PROPERTIES
                     ENVIRONMENT LD_LIBRARY_PATH=${PROJECT_BINARY_DIR}/tests/crypto)

mpdgram_add_test(send_batching SOURCES send_batching_test.cpp DEPENDS mpdgram_api mpdgram_process)
target_link_options(send_batching_test PRIVATE LINKER:--wrap=sendmmsg)
