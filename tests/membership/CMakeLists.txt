mpdgram_add_test(membership
  SOURCES gateway_directory_test.cpp gateway_list_text_test.cpp
  DEPENDS mpdgram_membership)
