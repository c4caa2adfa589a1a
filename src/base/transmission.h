#pragma once

#include <functional>

#include "mpdgram/datagram.h"

namespace mpdgram {

/// What an OutcomeReport will state about a datagram, and `reconcile` finds it by.
struct DatagramPosition {
  Epoch epoch = 0;
  SequenceNumber sequence = kNoSequence;
};

/// Gets the SendOptions::token of a datagram before its last packet leaves.
using TransmissionObserver = std::function<void(SendToken token, const DatagramPosition& position)>;

}  // namespace mpdgram
