mpdgram_add_test(scenario SOURCES loader_test.cpp timeline_test.cpp DEPENDS mpdgram_scenario)
target_compile_definitions(scenario_test
  PRIVATE MPDGRAM_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
