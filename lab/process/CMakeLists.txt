mpdgram_add_module(process DEPENDS mpdgram_io nlohmann_json::nlohmann_json)
