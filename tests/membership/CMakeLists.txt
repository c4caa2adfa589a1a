mpdgram_add_test(membership
  SOURCES changing_fleet.cpp gateway_list_text_test.cpp list_transfer_test.cpp
          membership_search_test.cpp membership_test.cpp
  DEPENDS endpoint_test_support mpdgram_membership)
