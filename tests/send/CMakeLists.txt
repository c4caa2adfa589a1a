mpdgram_add_test(send
  SOURCES batch_test.cpp confirmation_test.cpp frame_predictor_test.cpp placement_test.cpp
    scheduler_test.cpp send_queue_test.cpp sparse_channel_test.cpp
  DEPENDS transfer_test_support rapidcheck)
