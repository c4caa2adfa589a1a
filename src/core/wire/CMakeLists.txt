mpdgram_add_module(wire DEPENDS mpdgram_base)
