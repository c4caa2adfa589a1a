mpdgram_add_test(reconcile
  SOURCES command_resolver_test.cpp coverage_test.cpp damaged_input_test.cpp output_test.cpp reconciler_test.cpp
          open_end_test.cpp relay_resolver_test.cpp send_id_translator_test.cpp subset_test.cpp
          timeline_test.cpp
  DEPENDS mpdgram_timeline)

add_executable(generate_fleet_logs generate_fleet_logs.cpp)
target_include_directories(generate_fleet_logs PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(generate_fleet_logs PRIVATE mpdgram_log)
