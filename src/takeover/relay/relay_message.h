#pragma once

// What the workers of one gateway pass to each other. An operator and its robot are usually on
// different workers, and each control message is decoded only by the worker that receives it.

#include <string>
#include <variant>
#include <vector>

#include "base/command_range.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Control messages that a leg sends together or not at all.
struct RelayBatch {
  std::vector<EncodedMessage> messages;
  /// If the messages carry application datagrams, the token identifies their receipts. Else 0.
  SendOptions options = kControlSendOptions;
  bool is_deferred = false;  ///< See RelayedPart.
  /// It is the rest of the previous batch of its priority, which another datagram has interrupted.
  bool is_continuation = false;
  /// Its message is a placeholder, and `options` have the priority of the deferred batch.
  bool is_placeholder = false;
  /// It is in the stream, and its first datagrams have had placeholders there.
  bool has_placeholders = false;
  /// Of a deferred batch: the placeholder of its last datagrams, unless that was posted before.
  EncodedMessage placeholder;

  [[nodiscard]] std::size_t count_bytes() const {
    std::size_t byte_count = 0;
    for (const EncodedMessage& message : messages) {
      byte_count += message.size();
    }
    return byte_count;
  }
};

/// One connection of an operator.
struct OperatorRoute {
  std::size_t worker_index = 0;
  PeerId peer{};
  Epoch epoch = 0;
};

/// To every worker, because any may have the robot.
struct OperatorRequest {
  OperatorRoute route;
  std::string operator_name;
  std::string robot_name;
  LeaseRequest request;  ///< Without its name.
  SendOptions options;
  /// The operator's leg has recently dropped a batch, so it may also drop the rest of one.
  bool is_congested = false;
};

/// To the robot's worker.
struct CommandBatch {
  OperatorRoute route;
  std::string operator_name;
  RelayBatch batch;
};

/// To the robot's worker: the operator's leg has lost datagrams.
struct CommandGap {
  std::string operator_name;
};

/// To the operator's worker: a part of the robot's stream, or an answer of the gateway.
struct StreamBatch {
  OperatorRoute route;
  std::size_t robot_worker_index = 0;
  RelayBatch batch;
};

/// To the operator's worker, which accumulates the drops until the operator's next request.
struct DropNotice {
  OperatorRoute route;
  DropReport report;
};

/// To the worker that received `count` datagrams: their outcome on the second leg.
struct Settlement {
  SendToken first_token = 0;
  std::uint64_t count = 0;
  Outcome outcome = Outcome::unknown;
  std::optional<LegPosition> position;  ///< If they were transmitted to an operator.
  bool is_forwarded = false;
};

/// To the worker that received `count` datagrams: the second leg has probably lost them.
struct LossNotice {
  SendToken first_token = 0;
  std::uint64_t count = 0;
};

using RelayMessage = std::variant<OperatorRequest, CommandBatch, CommandGap, StreamBatch,
                                  DropNotice, Settlement, LossNotice>;

/// 50 ms of the traffic of 40 driven robots at 2,000 datagrams/s.
inline constexpr std::size_t kWorkerQueueCapacity = 4096;

/// One worker's access to all workers of its gateway, itself included. Messages between two
/// workers keep their order.
class WorkerBus {
 public:
  virtual ~WorkerBus() = default;

  [[nodiscard]] virtual std::size_t get_worker_index() const = 0;
  [[nodiscard]] virtual std::size_t get_worker_count() const = 0;
  /// Has the worker call Relay::handle_messages. Returns false if its queue is full.
  [[nodiscard]] virtual bool post_message(std::size_t worker_index,
                                          const RelayMessage& message) = 0;
};

}  // namespace mpdgram::takeover
