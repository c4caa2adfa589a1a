mpdgram_add_module(send DEPENDS mpdgram_path)
