mpdgram_add_test(membership
  SOURCES gateway_list_text_test.cpp membership_test.cpp
  DEPENDS mpdgram_membership)
