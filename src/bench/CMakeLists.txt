mpdgram_add_module(bench
  SOURCES bare_transport.cpp benchmarks.cpp c_transport.cpp channel_transport.cpp cpp_transport.cpp
          emulator_role.cpp forked_process.cpp gateway_role.cpp generator_role.cpp load_test.cpp
  DEPENDS mpdgram_c_api mpdgram_checker mpdgram_emulator)
