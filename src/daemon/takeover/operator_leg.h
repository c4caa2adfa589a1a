#pragma once

#include <absl/container/node_hash_map.h>

#include "daemon/takeover/batch_assembler.h"
#include "daemon/takeover/operator_queue.h"

namespace mpdgram::daemon {

/// The half of the relay that faces the operators of one worker.
class OperatorLeg {
 public:
  explicit OperatorLeg(RelayExchange& exchange)
      : exchange_(exchange),
        assembler_(exchange, std::bind_front(&OperatorLeg::post_commands, this)) {}

  void handle_control_message(const Delivery& delivery, const ControlMessage& message);
  void handle_event(const Event& event);
  void forward_to_operator(const ToOperatorLeg& message);

 private:
  struct Operator {
    Operator(RelayExchange& exchange, PeerId peer) : queue(exchange, peer) {}

    OperatorQueue queue;
    Epoch epoch = 0;  ///< Of its latest connection.
    std::size_t robot_worker_index = 0;
  };

  [[nodiscard]] Operator& get_operator(PeerId peer) {
    return operators_.try_emplace(peer, exchange_, peer).first->second;
  }
  void handle_request(const Delivery& delivery, LeaseRequest request);
  void post_commands(PeerId peer, Epoch epoch, const RelayBatch& batch);
  bool post_to_robot_leg(std::size_t worker_index, PeerId peer, Epoch epoch,
                         const RelayBatch& batch);

  RelayExchange& exchange_;
  BatchAssembler assembler_;
  absl::node_hash_map<PeerId, Operator> operators_;
};

}  // namespace mpdgram::daemon
