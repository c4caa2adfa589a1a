mpdgram_add_module(subflow
  SOURCES feature_negotiation.cpp mtu_prober.cpp route_validator.cpp state_machine.cpp subflow.cpp
  DEPENDS mpdgram_crypto mpdgram_wire)
