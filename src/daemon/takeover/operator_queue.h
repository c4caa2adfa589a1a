#pragma once

#include <deque>

#include "daemon/takeover/drop_counters.h"
#include "daemon/takeover/relay_exchange.h"

namespace mpdgram::daemon {

/// Sends a robot's stream on one connection of an operator.
///
/// The transport's priorities would reorder the stream, so all batches share one, and the robot's
/// priorities decide only what is dropped: while the link is full, batches of the stream's lowest
/// priority are dropped, and the others wait for space.
class OperatorQueue {
 public:
  OperatorQueue(RelayExchange& exchange, PeerId peer) : exchange_(exchange), peer_(peer) {}

  void send_batch(const RelayBatch& batch);
  /// Must be called on a Writable event.
  void send_waiting_batches();
  /// Forgets the stream of a connection that has ended.
  void clear();

  [[nodiscard]] DropCounters& get_drops() { return drops_; }

 private:
  void drop_batch(const RelayBatch& batch, RefusalReason reason);

  RelayExchange& exchange_;
  PeerId peer_;
  Priority lowest_priority_ = Priority::high;
  std::deque<RelayBatch> waiting_batches_;
  DropCounters drops_;
};

}  // namespace mpdgram::daemon
