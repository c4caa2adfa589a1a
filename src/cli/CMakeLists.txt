file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(mpdgram_cli_objects OBJECT ${sources})
target_link_libraries(mpdgram_cli_objects PUBLIC
  absl::time
  CLI11::CLI11
  mpdgram_bench
  mpdgram_console
  mpdgram_emulator
  mpdgram_program
  mpdgram_report
  mpdgram_scenario
  mpdgram_base
  mpdgram_simulator
  mpdgram_runner
  mpdgram_daemon_services
  mpdgram_reconcile
  mpdgram_timeline
)
include(GNUInstallDirs)
file(RELATIVE_PATH preload_path ${CMAKE_INSTALL_FULL_BINDIR}
     ${CMAKE_INSTALL_FULL_LIBDIR}/mpdgram/libmpdgram-preload.so)
target_compile_definitions(mpdgram_cli_objects PRIVATE MPDGRAM_VERSION="${PROJECT_VERSION}"
                                                       MPDGRAM_PRELOAD_PATH="${preload_path}")

add_executable(mpdgram_cli)
target_link_libraries(mpdgram_cli PRIVATE mpdgram_cli_objects)
set_target_properties(mpdgram_cli PROPERTIES OUTPUT_NAME mpdgram
                                             RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
