mpdgram_add_test(simulator SOURCES search_test.cpp simulator_test.cpp DEPENDS mpdgram_simulator)
