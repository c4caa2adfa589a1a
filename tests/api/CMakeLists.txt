mpdgram_add_test(api
  SOURCES epoch_history_test.cpp loopback_test.cpp open_test.cpp overload_policy_test.cpp
          path_discovery_test.cpp tick_policy_test.cpp worker_sockets_test.cpp
  DEPENDS mpdgram_api)

mpdgram_add_test(steady_state SOURCES steady_state_test.cpp DEPENDS mpdgram_api OpenSSL::Crypto)
target_link_options(steady_state_test PRIVATE LINKER:--wrap=_Znwm,--wrap=pthread_mutex_lock)
