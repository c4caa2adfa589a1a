mpdgram_add_module(application
  DEPENDS mpdgram_crypto mpdgram_history mpdgram_scenario mpdgram_takeover_lease
          mpdgram_takeover_operator mpdgram_takeover_relay)
