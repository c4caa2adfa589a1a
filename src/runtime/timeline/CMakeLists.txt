mpdgram_add_module(timeline DEPENDS mpdgram_reconcile ZLIB::ZLIB)
