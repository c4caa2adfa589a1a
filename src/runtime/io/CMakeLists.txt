mpdgram_add_module(io DEPENDS mpdgram_base PkgConfig::cares PkgConfig::mnl Threads::Threads)
