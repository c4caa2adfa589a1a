mpdgram_add_module(grant DEPENDS absl::strings absl::time mpdgram_wire mpdgram_crypto
                                 nlohmann_json::nlohmann_json)
