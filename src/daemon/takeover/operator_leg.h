#pragma once

#include <absl/container/flat_hash_map.h>

#include "daemon/takeover/drop_tally.h"
#include "daemon/takeover/relay_exchange.h"

namespace mpdgram::daemon {

/// The half of the relay that faces the operators of one worker.
class OperatorLeg {
 public:
  explicit OperatorLeg(RelayExchange& exchange) : exchange_(exchange) {}

  void handle_control_message(const Delivery& delivery, const ControlMessage& message);
  void handle_event(const Event& event);
  void forward_to_operator(const ToOperatorLeg& message);

 private:
  struct Operator {
    Epoch epoch = 0;  ///< Of its latest connection.
    std::size_t robot_worker_index = 0;
    DropTally drops;
  };

  void handle_request(const Delivery& delivery, LeaseRequest request);
  void handle_command(const Delivery& delivery, const Command& command);
  bool post_to_robot_leg(std::size_t worker_index, PeerId peer, Epoch epoch,
                         const RelayBatch& batch);
  std::optional<RefusalReason> send_fragments(PeerId peer, const RelayBatch& batch);

  RelayExchange& exchange_;
  absl::flat_hash_map<PeerId, Operator> operators_;
};

}  // namespace mpdgram::daemon
