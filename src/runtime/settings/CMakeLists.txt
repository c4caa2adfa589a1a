mpdgram_add_module(settings DEPENDS mpdgram_base tomlplusplus::tomlplusplus)
