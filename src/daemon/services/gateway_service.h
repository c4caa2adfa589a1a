#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "daemon/channels/udp_port.h"
#include "daemon/clients/client_port.h"
#include "daemon/services/service.h"
#include "daemon/status/close_history.h"
#include "daemon/takeover/mailbox_bus.h"
#include "daemon/takeover/port_host.h"
#include "takeover/relay/relay.h"

namespace mpdgram::daemon {

/// What the workers of a gateway have in common. It is used only when a robot connects or closes,
/// and for operators' requests and commands.
struct GatewayContext {
  const GatewayServiceConfig& config;
  SharedChannelState channels;
  SharedRelayState relay;
  std::shared_ptr<ClientListener> clients;
  std::shared_ptr<CloseHistory> closes =
      std::make_shared<CloseHistory>(config.endpoint.state_directory);
  std::atomic<int> unready_log_count = 0;  ///< Of the workers whose log fails or lags.
};

/// Connects the robots of one gateway worker to the applications and to operators.
class GatewayService final : public Service, public PeerSender {
 public:
  GatewayService(GatewayContext& context, std::size_t worker_index,
                 std::unique_ptr<api::InternalGateway> gateway, io::Poller& poller);
  ~GatewayService() override;

  /// Adds the endpoint, the mailbox and the application ports to the poller.
  [[nodiscard]] Result<void> add_descriptors();
  /// Applies up to one slice of the `changes` that lead to `directory`. Returns the rest.
  [[nodiscard]] std::span<const gateway::PeerChange> change_peers(
      const gateway::SharedPeerDirectory& directory, std::span<const gateway::PeerChange> changes);
  void set_gateway_list(const membership::SignedList& list);
  void set_credential_verifier(const gateway::SharedCredentialVerifier& verifier) {
    gateway_->set_credential_verifier(verifier);
  }

  void handle_readable(std::uint64_t token) override;
  void poll_endpoint(endpoint::TickMode tick_mode) override;
  void list_deferred_writes(TimePoint now, std::vector<DeferredWrite*>& writes) override {
    ports_.list_deferred_writes(now, writes);
  }
  void handle_tick(TimePoint now) override;
  std::optional<Snapshot> poll_snapshot(TimePoint now) override;
  void close() override;
  [[nodiscard]] bool is_closed() const override { return gateway_->is_closed(); }

  SendResult send_batch(PeerId robot, Batch batch, const SendOptions& options) override;
  [[nodiscard]] SendRate get_send_rate(PeerId robot) const override {
    return gateway_->get_send_rate(robot);
  }

 private:
  /// A peer that is connected, or was a short time ago.
  struct Session {
    std::string name;  ///< From get_qualified_name.
    PeerRole role = PeerRole::robot;
    ConnectionSnapshot state;
    DatagramCounters reported;  ///< By an operator, as of the latest snapshot.
  };

  using SessionOrder = std::set<std::pair<std::string, PeerId>>;

  void process_gateway();
  void report_readiness();
  /// These add one slice to `snapshot_`, and return true if it was the last of its kind.
  bool sample_peers(TimePoint now);
  bool sample_links();
  /// Counts what a driver has refused to send or has missed, since its previous report.
  void add_operator_report(PeerId peer, Session& session, const DatagramCounters& reported);
  void handle_delivery(const Delivery& delivery);
  void handle_event(const Event& event);
  Session& find_or_create_session(PeerId peer);
  /// Returns the entry after `entry`.
  SessionOrder::iterator remove_session(SessionOrder::iterator entry);

  GatewayContext& context_;
  std::size_t worker_index_;
  std::unique_ptr<api::InternalGateway> gateway_;
  io::Poller& poller_;
  absl::node_hash_map<PeerId, Session> sessions_;
  SessionOrder session_order_;          ///< By name.
  SessionOrder revoked_sessions_;       ///< Those whose name is no longer authorized.
  std::vector<PeerId> readable_peers_;  ///< Those that the current pass has prefetched.
  /// The incomplete snapshot, and the first entry of `session_order_` that it may lack.
  Snapshot snapshot_;
  SessionOrder::value_type snapshot_cursor_;
  bool is_sampling_links_ = false;
  ArrivalCounters arrivals_;  ///< Of the robots' datagrams.
  /// The commands that were `missed` or `refused` on the legs of drivers.
  DatagramCounters operator_commands_;
  TimePoint readiness_time_ = kDistantPast;  ///< When to report the ready channels again.
  bool is_log_ready_ = true;
  /// The counts of removed sessions and of the relay.
  ChannelCounters other_counters_;
  PortSet ports_{*this, poller_, PortSet::Peers::many};
  PortHost host_{ports_, other_counters_};
  MailboxBus bus_{context_.relay, worker_index_};
  takeover::Relay relay_{*gateway_, bus_, host_};
};

}  // namespace mpdgram::daemon
