#pragma once

#include <memory>
#include <string>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "daemon/channels/channel_set.h"
#include "daemon/channels/port_registry.h"
#include "daemon/services/service.h"
#include "daemon/takeover/operator_relay.h"

namespace mpdgram::daemon {

/// What the workers of a gateway have in common. It is used only when a robot connects, and for
/// robots that an operator has taken over.
struct GatewayContext {
  const GatewayServiceConfig& config;
  PortRegistry ports;
  RelayMailboxes mailboxes;
};

/// Connects the robots of one gateway worker to the UDP applications and to operators.
class GatewayService final : public Service {
 public:
  GatewayService(GatewayContext& context, std::size_t worker_index,
                 std::unique_ptr<Gateway> gateway, io::Poller& poller);

  /// Adds the endpoint and the mailbox to the poller.
  [[nodiscard]] Result<void> add_descriptors();
  /// Replaces the authorized robots and operators with the result of load_peers.
  void set_peers(const std::vector<Peer>& peers);

  void handle_readable(std::uint64_t token) override;
  void handle_tick(TimePoint now) override;
  [[nodiscard]] Snapshot get_snapshot(TimePoint now) const override;
  void close() override;
  [[nodiscard]] bool is_closed() const override { return gateway_->is_closed(); }

 private:
  /// A peer that is connected, or was a short time ago.
  struct Session {
    Peer identity;
    bool is_operator = false;
    ConnectionState state;
    ChannelSet channels;                    ///< Empty for an operator.
    DeliveryBatch* egress_batch = nullptr;  ///< Null or not empty.

    void flush_egress_batch();
  };

  static constexpr std::size_t kEgressBatchCount = 128;

  void handle_delivery(const Delivery& delivery);
  void handle_event(const Event& event);
  void append_to_egress_batch(Session& session, const Delivery& delivery);
  void flush_egress_batches();
  void read_replies(PeerId robot, std::size_t channel_index);
  Session& find_or_create_session(PeerId peer);
  void open_channels(PeerId robot, Session& session);
  void remove_sessions(absl::FunctionRef<bool(PeerId, const Session&)> predicate);

  GatewayContext& context_;
  std::size_t worker_index_;
  std::unique_ptr<Gateway> gateway_;
  io::Poller& poller_;
  absl::node_hash_map<PeerId, Session> sessions_;
  /// The counts of removed sessions and of the relay.
  ChannelCounters other_counters_;
  OperatorRelay relay_;
  io::ReceiveBatch ingress_batch_ = make_ingress_batch();
  /// The gateway delivers round-robin, so the frames of several robots are collected at once.
  std::vector<DeliveryBatch> egress_batches_{kEgressBatchCount};
  /// The owners of the first `egress_batches_`. Empty outside handle_readable, so no datagram waits
  /// for a later packet.
  std::vector<Session*> egress_sessions_;
  TimePoint sweep_time_{};
};

}  // namespace mpdgram::daemon
