mpdgram_add_module(api DEPENDS mpdgram_driver)
