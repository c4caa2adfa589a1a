mpdgram_add_module(runner
  DEPENDS mpdgram_client mpdgram_daemon_config mpdgram_emulator mpdgram_process mpdgram_simulator
          PkgConfig::zstd)
