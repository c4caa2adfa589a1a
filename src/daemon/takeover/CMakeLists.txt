mpdgram_add_module(daemon_takeover
  DEPENDS mpdgram_daemon_status mpdgram_takeover_lease mpdgram_takeover_operator
          mpdgram_takeover_relay)
