mpdgram_add_module(runner DEPENDS mpdgram_api mpdgram_checker mpdgram_emulator mpdgram_process
                   PkgConfig::zstd)
