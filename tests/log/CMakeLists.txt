mpdgram_add_test(log
  SOURCES format_test.cpp live_segment_test.cpp log_writer_test.cpp retention_test.cpp
    segment_writer_test.cpp state_directory_test.cpp
  DEPENDS mpdgram_log)

mpdgram_add_test(trailer_sync SOURCES trailer_sync_test.cpp DEPENDS mpdgram_log)
target_link_options(trailer_sync_test PRIVATE LINKER:--wrap=fdatasync,--wrap=statx)
