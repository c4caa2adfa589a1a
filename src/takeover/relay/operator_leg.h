#pragma once

#include <array>

#include "base/deadline_queue.h"
#include "base/duration_math.h"
#include "base/rate_limiter.h"
#include "takeover/drop_counters.h"
#include "takeover/relay/priority_assembler.h"

namespace mpdgram::takeover {

/// The half of the relay that faces one operator.
///
/// The robot's stream has one subchannel, so that its priorities do not reorder it. They decide
/// what is dropped: a batch that finds the link full waits until the next one of its priority or a
/// higher one arrives, and lower priorities are dropped meanwhile. Deferred messages have other
/// subchannels.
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
  /// Returns true if the robot has recently sent a batch with a lower priority than `priority`.
  [[nodiscard]] bool has_lower_traffic(Priority priority) const;
  /// Returns the index of the one waiting batch that has the robot's datagrams.
  [[nodiscard]] std::optional<std::size_t> find_waiting_datagrams() const;
  /// Ends the wait of the latest batch with `priority`. Returns true if that was sent.
  [[nodiscard]] bool finish_previous_part(Priority priority);
  [[nodiscard]] std::optional<RefusalReason> send_batch(const RelayBatch& batch);
  /// Sends the placeholder of `batch` too, unless `batch` is dropped.
  void send_deferred_batch(RelayBatch batch);
  /// Returns false if `batch` is dropped.
  bool send_deferred_datagrams(const RelayBatch& batch);
  void send_stream_batch(RelayBatch batch);
  void send_waiting_batches();
  void drop_batch(const RelayBatch& batch, RefusalReason reason);

  PeerId peer_;
  api::InternalGateway& gateway_;
  WorkerBus& bus_;
  Forwarder& forwarder_;
  Epoch epoch_ = 0;                   ///< Of the latest connection.
  std::optional<SessionId> session_;  ///< Of the latest request on that connection.
  std::size_t robot_worker_index_ = 0;
  PriorityAssembler commands_{forwarder_, std::bind_front(&OperatorLeg::post_commands, this)};
  DeadlineQueue<RelayBatch> waiting_batches_;
  /// Until when the latest batch of each Priority may be on the link.
  std::array<TimePoint, kPriorityCount> batch_deadlines_{kDistantPast, kDistantPast, kDistantPast};
  /// Whether the latest batch of each Priority was dropped.
  std::array<bool, kPriorityCount> is_dropped_{};
  /// Whether a placeholder of the next deferred batch of each Priority was dropped.
  std::array<bool, kPriorityCount> is_placeholder_dropped_{};
  TimePoint congestion_end_time_ = kDistantPast;       ///< See OperatorRequest::is_congested.
  SendOptions control_options_ = kControlSendOptions;  ///< With the latest request's lifetime.
  RateLimiter request_limiter_;
  DropCounters drops_;
};

}  // namespace mpdgram::takeover
