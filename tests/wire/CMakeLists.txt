mpdgram_add_test(wire
  SOURCES codec_property_test.cpp options_test.cpp packet_test.cpp transfer_options_test.cpp
          field_codec_test.cpp
  DEPENDS mpdgram_wire rapidcheck)
