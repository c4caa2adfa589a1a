mpdgram_add_module(simulator
  SOURCES scenario_generator.cpp search.cpp shard_assignment.cpp simulated_disk.cpp
          simulated_driver.cpp simulated_host.cpp simulated_process.cpp simulator.cpp
  DEPENDS mpdgram_adapter mpdgram_checker mpdgram_fleet)
