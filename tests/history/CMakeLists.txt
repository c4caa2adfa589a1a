mpdgram_add_test(history SOURCES history_test.cpp tap_test.cpp DEPENDS mpdgram_history)
