mpdgram_add_module(toml DEPENDS mpdgram_base tomlplusplus::tomlplusplus)
