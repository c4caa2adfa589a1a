mpdgram_add_module(transfer
  SOURCES admission.cpp delivery_ledger.cpp feedback_exchange.cpp feedback_timer.cpp
          outcome_tracker.cpp path_sender.cpp peer_clock.cpp prober.cpp receiver.cpp sender.cpp
          transfer.cpp
  DEPENDS mpdgram_congestion mpdgram_reorder mpdgram_scheduler)
