#pragma once

#include <vector>

#include "lab/checker/takeover_history.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::checker {

struct PlannedMoveLoss {
  history::ProcessId sender;
  const TakeoverHistory::Datagram* datagram = nullptr;
};

/// Returns true if a move may refuse a batch of `flow` in the send call: a long message from the
/// preparation on, and any other only during the wait, if it cannot outlast that.
[[nodiscard]] bool is_refusal_justified(const scenario::Scenario& scenario, std::size_t flow,
                                        Duration time_since_move);

/// Returns the misses that nothing but a planned move explains: the links are lossless, no other
/// event and no change of the lease is near, and the flow misses nothing before and after the move.
/// A refusal in the send call counts too, unless the batch is too long or too urgent for the move.
[[nodiscard]] std::vector<PlannedMoveLoss> find_planned_move_losses(
    const TakeoverHistory& history, const Lifecycle& lifecycle, const scenario::Scenario& scenario);

/// Returns the datagrams that a robot's old gateway delivered in a planned move after the new one
/// had delivered a later datagram of their channel.
[[nodiscard]] std::vector<const TakeoverHistory::Delivery*> find_planned_move_reorderings(
    const TakeoverHistory& history, const scenario::Scenario& scenario);

}  // namespace mpdgram::checker
