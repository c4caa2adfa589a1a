#pragma once

#include <functional>

#include "mpdgram/datagram.h"

namespace mpdgram {

/// What an OutcomeReport will state about a datagram, and `reconcile` finds it by.
struct DatagramPosition {
  Epoch epoch = 0;
  SequenceNumber sequence = kNoSequence;
};

/// Gets the SendOptions::token of a datagram before its last packet leaves. Returns what the log
/// stores in place of the endpoint's `send_id`; see base/logged_send_id.h.
using TransmissionObserver =
    std::function<SendId(SendToken token, const DatagramPosition& position, SendId send_id)>;

}  // namespace mpdgram
