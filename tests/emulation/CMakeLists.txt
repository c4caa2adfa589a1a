mpdgram_add_test(emulation
  SOURCES bottleneck_test.cpp emulator_test.cpp failure_test.cpp link_test.cpp modem_test.cpp
          packet_queue_test.cpp test_network.cpp trace_test.cpp virtual_network_test.cpp
  DEPENDS mpdgram_emulator mpdgram_scenario)
