mpdgram_add_test(base SOURCES address_test.cpp DEPENDS mpdgram_base)
