#pragma once

#include "base/deadline_queue.h"
#include "takeover/drop_counters.h"
#include "takeover/relay/batch_assembler.h"

namespace mpdgram::takeover {

/// The half of the relay that faces one operator.
///
/// The transport's priorities would reorder the robot's stream, so all of its batches share one,
/// and the robot's priorities decide only what is dropped: while the link is full, batches of the
/// stream's lowest priority are dropped, and the others wait for space. Deferred messages get the
/// capacity that the stream leaves.
class OperatorLeg {
 public:
  OperatorLeg(PeerId peer, api::InternalGateway& gateway, WorkerBus& bus, Forwarder& forwarder)
      : peer_(peer), gateway_(gateway), bus_(bus), forwarder_(forwarder) {}
  OperatorLeg(const OperatorLeg&) = delete;
  OperatorLeg& operator=(const OperatorLeg&) = delete;

  void handle_command(const Delivery& delivery, const Command& command);
  void handle_request(const Delivery& delivery, LeaseRequest request);
  void handle_event(const Event& event);
  void handle_message(const StreamBatch& message);
  void handle_message(const DropNotice& message);

 private:
  [[nodiscard]] const Peer& get_identity() const { return *gateway_.get_peer(peer_); }
  [[nodiscard]] OperatorRoute get_route(Epoch epoch) const {
    return {bus_.get_worker_index(), peer_, epoch};
  }
  void post_commands(Epoch epoch, const RelayBatch& batch);
  void send_waiting_batches();
  void drop_batch(const RelayBatch& batch, RefusalReason reason);

  PeerId peer_;
  api::InternalGateway& gateway_;
  WorkerBus& bus_;
  Forwarder& forwarder_;
  Epoch epoch_ = 0;                   ///< Of the latest connection.
  std::optional<SessionId> session_;  ///< Of the latest request on that connection.
  std::size_t robot_worker_index_ = 0;
  BatchAssembler commands_{forwarder_, std::bind_front(&OperatorLeg::post_commands, this)};
  DeadlineQueue<RelayBatch> waiting_batches_;
  Priority lowest_priority_ = Priority::high;
  DropCounters drops_;
};

}  // namespace mpdgram::takeover
