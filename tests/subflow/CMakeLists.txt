mpdgram_add_test(subflow
  SOURCES feature_negotiation_test.cpp mtu_prober_test.cpp route_validator_test.cpp
          sequence_state_test.cpp state_machine_test.cpp
  DEPENDS mpdgram_subflow)
