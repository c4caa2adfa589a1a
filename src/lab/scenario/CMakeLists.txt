mpdgram_add_module(scenario
  SOURCES event_loader.cpp load_context.cpp loader.cpp network_builder.cpp table_reader.cpp
          timeline.cpp
  DEPENDS mpdgram_emulation tomlplusplus::tomlplusplus)
