mpdgram_add_test(base
  SOURCES address_test.cpp batch_buffer_test.cpp containers_test.cpp deadline_queue_test.cpp
          gap_accumulator_test.cpp ordinal_test.cpp quote_test.cpp
  DEPENDS mpdgram_base rapidcheck)
