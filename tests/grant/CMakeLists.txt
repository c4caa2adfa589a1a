mpdgram_add_test(grant SOURCES admission_test.cpp token_test.cpp
  DEPENDS endpoint_test_support mpdgram_grant)
