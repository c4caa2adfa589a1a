#pragma once

#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "daemon/channels/channel_counters.h"
#include "daemon/channels/delivery.h"
#include "daemon/common/mailbox.h"
#include "daemon/takeover/control_message.h"
#include "mpdgram/gateway.h"

namespace mpdgram::daemon {

/// A control message between the worker of an operator's connection and that of a robot's.
struct RelayMessage {
  enum class Direction : std::uint8_t { to_robot, to_operator };

  Direction direction = Direction::to_robot;
  std::size_t source_worker = 0;
  PeerId operator_peer{};     ///< On the operator's worker.
  Epoch operator_epoch = 0;   ///< Of the operator's connection that carried the request.
  std::string operator_name;  ///< For `to_robot`.
  SendOptions options;
  std::size_t size = 0;
  ControlBuffer buffer;

  [[nodiscard]] Payload get_bytes() const { return std::span{buffer}.first(size); }
};

/// One mailbox per worker.
using RelayMailboxes = std::vector<std::unique_ptr<Mailbox<RelayMessage>>>;

/// One worker's part in relaying between operators and robots.
///
/// All state is soft. Operators repeat their requests to every gateway, and robots report who holds
/// their lease, so a gateway relays as soon as a leased robot connects to it.
class OperatorRelay {
 public:
  OperatorRelay(Gateway& gateway, const RelayMailboxes& mailboxes, std::size_t worker_index,
                ChannelCounters& counters)
      : gateway_(gateway),
        mailboxes_(mailboxes),
        worker_index_(worker_index),
        counters_(counters) {}

  void handle_operator_delivery(const Delivery& delivery, std::string_view operator_name);
  void handle_operator_event(const Event& event, std::string_view operator_name);
  void handle_robot_delivery(const Delivery& delivery);
  void handle_robot_event(const Event& event);
  /// Handles the messages in this worker's mailbox.
  void handle_messages();
  void remove_expired_state(TimePoint now);

  /// Returns the operator whom `robot` last reported as its lease's holder, or an empty string.
  [[nodiscard]] std::string_view get_lease_holder(PeerId robot) const;

 private:
  /// An operator's latest LeaseRequest. Every worker has a copy.
  struct Request {
    std::size_t worker_index = 0;
    PeerId operator_peer{};
    Epoch operator_epoch = 0;
    SessionId session{};
    PeerId robot{};
    TimePoint expiry;
  };
  /// The latest LeaseStatus of a robot on this worker.
  struct LeaseCopy {
    std::string operator_name;
    SessionId session{};
    TimePoint expiry;
  };
  /// An operator on this worker.
  struct Operator {
    Epoch epoch = 0;  ///< Of its latest connection.
    std::size_t robot_worker = 0;
    std::size_t max_message_size = kMaxPayloadSize;
  };

  // On the robot's worker.
  void forward_request(const RelayMessage& message, const LeaseRequest& request);
  void forward_command(const RelayMessage& message, const Command& command);
  void forward_gap(const RelayMessage& message);
  void send_pending_gap(PeerId robot);
  void update_lease(const Delivery& delivery, const LeaseStatus& status);
  [[nodiscard]] const Request* find_holder_request(PeerId robot) const;
  /// Returns null unless the operator holds the lease that it has requested.
  [[nodiscard]] const Request* find_granted_request(const std::string& operator_name) const;
  void post_to_operator(const Request& request, const ControlMessage& content,
                        const SendOptions& options);
  void post_delivery(const Request& request, const Delivery& delivery);
  // On the operator's worker.
  void send_to_operator(const RelayMessage& message);

  void post_message(std::size_t worker_index, const RelayMessage& message);

  Gateway& gateway_;
  const RelayMailboxes& mailboxes_;
  std::size_t worker_index_;
  ChannelCounters& counters_;
  absl::flat_hash_map<std::string, Request> requests_;  ///< By operator name.
  absl::flat_hash_map<PeerId, LeaseCopy> leases_;
  absl::flat_hash_map<PeerId, Operator> operators_;
  absl::flat_hash_map<PeerId, Epoch> robot_epochs_;  ///< Of the robots connected to this worker.
  std::set<PeerId> robots_with_pending_gap_;
};

}  // namespace mpdgram::daemon
