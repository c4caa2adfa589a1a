add_executable(mpdgram_cli
  status_command.cpp
  emulator_command.cpp
  report_command.cpp
  keygen_command.cpp
  daemon_options.cpp
  gateway_command.cpp
  robot_command.cpp
  operator_command.cpp
  main.cpp
  output_option.cpp
  scenario_options.cpp
  search_command.cpp
  sim_command.cpp
  check_command.cpp
  run_command.cpp
  bench_command.cpp
  reconcile_command.cpp
)
target_link_libraries(mpdgram_cli PRIVATE
  CLI11::CLI11
  mpdgram_bench
  mpdgram_emulator
  mpdgram_html
  mpdgram_scenario
  mpdgram_base
  mpdgram_simulator
  mpdgram_runner
  mpdgram_daemon
  mpdgram_reconcile
)
target_compile_definitions(mpdgram_cli PRIVATE MPDGRAM_VERSION="${PROJECT_VERSION}")
set_target_properties(mpdgram_cli PROPERTIES OUTPUT_NAME mpdgram
                                             RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
