mpdgram_add_module(runner
  SOURCES application_loop.cpp attempt.cpp clock_mapping.cpp compression.cpp
          emulator_process.cpp endpoint_process.cpp host_archive.cpp host_list.cpp host_run.cpp
          merged_run.cpp packed_history.cpp process_plan.cpp process_table.cpp progress_display.cpp
          run_plan.cpp run_report.cpp run_settings.cpp shared_status.cpp start_barrier.cpp
          supervisor.cpp
  DEPENDS mpdgram_api mpdgram_checker mpdgram_emulator mpdgram_log PkgConfig::zstd)
