#include "daemon/takeover/operator_queue.h"

#include <algorithm>

namespace mpdgram::daemon {

void OperatorQueue::send_batch(const RelayBatch& batch) {
  constexpr std::size_t kCapacity = 256;
  lowest_priority_ = std::max(lowest_priority_, batch.options.priority);
  const bool may_wait = !batch.first_receipt || batch.options.priority != lowest_priority_;
  // Low priority reserves slack that a second leg does not have (journal/relay-feedback.md).
  waiting_batches_.emplace_back(batch).options.priority = Priority::normal;
  send_waiting_batches();
  if (waiting_batches_.size() > (may_wait ? kCapacity : 0)) {
    drop_batch(waiting_batches_.back(), RefusalReason::would_block);
    waiting_batches_.pop_back();
  }
}

void OperatorQueue::send_waiting_batches() {
  for (; !waiting_batches_.empty(); waiting_batches_.pop_front()) {
    const auto refusal = exchange_.send_batch(peer_, waiting_batches_.front());
    if (refusal == RefusalReason::would_block) {
      return;
    }
    if (refusal) {
      drop_batch(waiting_batches_.front(), *refusal);
    }
  }
}

void OperatorQueue::clear() {
  for (const RelayBatch& batch : std::exchange(waiting_batches_, {})) {
    exchange_.discard_batch(batch);
  }
  lowest_priority_ = Priority::high;
  drops_ = {};
}

void OperatorQueue::drop_batch(const RelayBatch& batch, RefusalReason reason) {
  if (batch.first_receipt) {
    exchange_.discard_batch(batch);
    drops_.count_drops(Direction::uplink, to_miss_cause(reason, MissCause::operator_link_full),
                       batch.messages.size());
  }
}

}  // namespace mpdgram::daemon
