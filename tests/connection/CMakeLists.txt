mpdgram_add_test(connection
  SOURCES address_selection_test.cpp
          ccid2_conformance_test.cpp connection_pair.cpp control_loss_test.cpp join_test.cpp
          packet_validation_test.cpp route_test.cpp gateway_list_test.cpp signaling_test.cpp termination_test.cpp
          departure_gate_test.cpp throttle_detector_test.cpp
  DEPENDS mpdgram_connection mpdgram_endpoint)
