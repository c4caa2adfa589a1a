mpdgram_add_test(path SOURCES arrival_log_test.cpp profile_test.cpp DEPENDS mpdgram_path)
