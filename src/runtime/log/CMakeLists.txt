mpdgram_add_module(log DEPENDS mpdgram_io mpdgram_wire)
