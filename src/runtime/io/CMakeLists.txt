mpdgram_add_module(io DEPENDS mpdgram_base PkgConfig::mnl Threads::Threads)
