mpdgram_add_module(emulation
  SOURCES access_stage.cpp bottleneck.cpp delay_stage.cpp link_model.cpp nat.cpp network_config.cpp
          network_statistics.cpp packet_queue.cpp tampering.cpp trace.cpp virtual_address.cpp
          virtual_network.cpp
  DEPENDS absl::btree absl::strings mpdgram_wire nlohmann_json::nlohmann_json Threads::Threads)

# The real-time emulator is a separate library, so that the link model stays free of I/O.
mpdgram_add_module(emulator
  SOURCES emulator.cpp emulator_worker.cpp relay_layout.cpp
  DEPENDS mpdgram_emulation mpdgram_io)
