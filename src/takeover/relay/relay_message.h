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
class RelayBatch {
 public:
  RelayBatch() : RelayBatch(std::vector<EncodedMessage>{}) {}
  explicit RelayBatch(std::vector<EncodedMessage> messages,
                      const SendOptions& send_options = kControlSendOptions)
      : options(send_options), storage_(std::make_shared<const Storage>(std::move(messages))) {}

  [[nodiscard]] Batch get_payloads() const { return storage_->payloads; }
  [[nodiscard]] std::size_t size() const { return storage_->payloads.size(); }
  [[nodiscard]] std::size_t count_bytes() const {
    std::size_t byte_count = 0;
    for (const Payload payload : get_payloads()) {
      byte_count += payload.size();
    }
    return byte_count;
  }

  /// The token identifies the receipts that the messages' outcomes settle, or is 0.
  SendOptions options;
  bool is_continuation = false;  ///< It lacks the first datagram of the source's batch.

 private:
  struct Storage {
    explicit Storage(std::vector<EncodedMessage> encoded) : messages(std::move(encoded)) {}

    std::vector<EncodedMessage> messages;
    std::vector<Payload> payloads{messages.begin(), messages.end()};
  };

  std::shared_ptr<const Storage> storage_;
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
           request.session == SessionId{};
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
  OperatorRoute route;
  std::string operator_name;
  std::string robot_name;
  SessionId session{};
  RelayBatch batch;
};

/// To the operator's worker: the robot's datagrams for its driver, or a control message.
struct StreamBatch {
  OperatorRoute route;
  RelayBatch batch;
};

/// By Direction.
using ObservedChannels = std::array<ChannelSet, kDirections.size()>;

struct Observer {
  OperatorRoute route;
  ObservedChannels channels;
};

/// To a worker, for those of its `observers` that read `channel` in `direction`.
struct ObservedBatch {
  std::shared_ptr<const std::vector<Observer>> observers;
  Direction direction = Direction::uplink;
  ChannelId channel = 0;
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

using RelayMessage = std::variant<OperatorRequest, CommandBatch, StreamBatch, ObservedBatch,
                                  DropNotice, Settlement, LossNotice>;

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
