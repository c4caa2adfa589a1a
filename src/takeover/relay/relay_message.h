#pragma once

// What the workers of one gateway pass to each other. An operator and its robot are usually on
// different workers, and each control message is decoded only by the worker that receives it.

#include <functional>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "base/command_range.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Control messages that a leg sends together or not at all. Copies share the bytes.
struct RelayBatch {
  [[nodiscard]] std::size_t size() const { return bytes->get_payloads().size(); }

  std::shared_ptr<BatchBuffer> bytes = std::make_shared<BatchBuffer>();
  /// The token identifies the receipts that the messages' outcomes settle, or is 0.
  SendOptions options = kControlSendOptions;
  bool is_continuation = false;  ///< It lacks the first datagram of the source's batch.
};

/// One connection of an operator.
struct OperatorRoute {
  std::size_t worker_index = 0;
  PeerId peer{};
  Epoch epoch = 0;
  friend bool operator==(const OperatorRoute&, const OperatorRoute&) = default;
};

/// To the robot's worker.
struct OperatorRequest {
  /// Returns true if it asks for nothing but to observe.
  [[nodiscard]] bool is_observation() const {
    return request.is_observing && request.action == LeaseAction::query;
  }
  /// Returns true if it ends the subscription.
  [[nodiscard]] bool is_cancellation() const {
    return !request.is_observing && request.action == LeaseAction::query &&
           request.lease_id == LeaseId{};
  }

  OperatorRoute route;
  std::string operator_name;
  std::string robot_name;
  LeaseRequest request;  ///< Without its name.
  SendOptions options;
  TimePoint arrival_time;
  bool is_answered = false;  ///< The operator's worker has sent its GatewayAnswer.
};

/// To the robot's worker.
struct CommandBatch {
  std::string operator_name;
  std::string robot_name;
  LeaseId lease_id{};
  RelayBatch batch;
};

/// To the operator's worker: the robot's datagrams for its driver, or a control message.
struct StreamBatch {
  OperatorRoute route;
  PeerId robot{};
  RelayBatch batch;
};

/// By Direction.
using ObservedChannels = std::array<ChannelSet, kDirections.size()>;

struct Observer {
  OperatorRoute route;
  ObservedChannels channels;
};

/// To a worker, for its own `observers` that read `channel` in `direction`.
struct ObservedBatch {
  std::shared_ptr<const std::vector<Observer>> observers;
  PeerId robot{};
  Direction direction = Direction::uplink;
  ChannelId channel = 0;
  RelayBatch batch;
};

/// To the worker that received `count` datagrams: their outcome on the second leg.
struct Settlement {
  [[nodiscard]] bool is_loss() const { return !outcome || outcome == Outcome::refused; }
  [[nodiscard]] bool is_unconfirmed() const { return outcome == Outcome::unknown && !is_forwarded; }

  SendToken first_token = 0;
  std::uint64_t count = 0;
  std::optional<Outcome> outcome;     ///< Nothing for a hint that the leg has probably lost them.
  MissCause cause = MissCause::lost;  ///< Of a refusal.
  bool is_forwarded = false;
  LegPosition position;  ///< If they were transmitted.
};

using RelayMessage =
    std::variant<OperatorRequest, CommandBatch, StreamBatch, ObservedBatch, Settlement>;

/// 50 ms of the traffic of 40 driven robots at 2,000 datagrams/s.
inline constexpr std::size_t kWorkerQueueCapacity = 4096;
/// A queue with this many messages takes none of observers, so that they displace no driver's.
inline constexpr std::size_t kObserverQueueCapacity = kWorkerQueueCapacity / 2;

class RobotDirectory;

/// One worker's access to all workers of its gateway, itself included. Messages between two
/// workers keep their order.
class WorkerBus {
 public:
  virtual ~WorkerBus() = default;

  [[nodiscard]] virtual std::size_t get_worker_index() const = 0;
  /// Has the worker call Relay::handle_messages. Returns false if its queue has `capacity`
  /// messages.
  [[nodiscard]] virtual bool post_message(std::size_t worker_index, const RelayMessage& message,
                                          std::size_t capacity) = 0;
  /// Calls `operation` while no other worker uses the gateway's directory.
  virtual void access_directory(const std::function<void(RobotDirectory&)>& operation) = 0;
};

}  // namespace mpdgram::takeover
