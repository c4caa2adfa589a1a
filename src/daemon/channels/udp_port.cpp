#include "daemon/channels/udp_port.h"

#include <algorithm>

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "base/address_checks.h"
#include "base/error.h"
#include "base/prefetch.h"
#include "daemon/channels/delivery_batch.h"
#include "daemon/channels/forward_host.h"
#include "daemon/common/logging.h"
#include "runtime/io/tracked_host.h"

namespace mpdgram::daemon {
namespace {

/// The token of a socket is PeerId * kTokensPerPeer + channel index.
constexpr std::uint64_t kTokensPerPeer = 256;
constexpr Duration kMaintenanceInterval = 500ms;
/// Of UdpEgress::handle_tick.
constexpr Duration kTickInterval = 10ms;
/// Bounds the time that the maintenance takes from the worker's traffic at once.
constexpr Duration kSliceDuration = 500us;
/// Enough calls of read_sockets for a full receive buffer. Only a flood reaches this limit.
constexpr int kMaxDrainRoundCount = 32;

/// The UDP channels of all peers of one worker.
class UdpPort final : public ApplicationPort {
 public:
  UdpPort(PortSet& ports, std::span<const ChannelConfig> configs, SharedChannelState* shared,
          std::unique_ptr<ChannelHost> host)
      : configs_(configs.begin(), configs.end()),
        shared_(shared),
        host_(std::move(host)),
        worker_{ports, *host_, shared != nullptr ? shared->consumers : own_consumers_, configs_} {
    for (std::size_t index = 0; index < configs_.size(); ++index) {
      channels_.set(configs_[index].send_options.channel);
      if (const std::string& name = configs_[index].forward_host; !name.empty()) {
        forward_hosts_.emplace_back(index, io::TrackedHost{name, nullptr});
      }
    }
    update_timer();
  }

  /// An `automatic` channel opens it only for an application that needs it.
  Result<void> open_receipt_port() {
    return std::ranges::any_of(configs_, requires_receipts) ? worker_.open_receipt_port()
                                                            : Result<void>{};
  }

  /// Opens the channels of `peer` that are not open. Returns the first failure.
  Result<void> open_channels(PeerId peer_id, std::string_view name) {
    PeerChannels& peer = peers_.try_emplace(peer_id, *this, peer_id, name).first->second;
    peer_order_.insert(peer_id);
    Result<void> result;
    for (std::size_t index = 0; index < configs_.size(); ++index) {
      if (!peer.channels[index]) {
        result = check_all(result, open_channel(peer, index));
      }
    }
    return result;
  }

  [[nodiscard]] int get_descriptor() const override { return host_->get_descriptor(); }

  void handle_readable() override {
    // Read first, so that everything that has arrived by `now` is handled before the timeouts.
    const TimePoint now = host_->get_time();
    read_sockets(now);
    offer_bursts(now);
    if (now >= tick_time_) {
      handle_tick(now);
    }
    if (now >= maintenance_time_) {
      maintain_channels(now);
    }
    update_timer();
  }

  void offer_pending_input() override {
    for (int count = 0; count < kMaxDrainRoundCount && read_sockets(host_->get_time()); ++count) {
    }
    offer_bursts(host_->get_time(), kNever);
    update_timer();
  }

  [[nodiscard]] bool names_peers() const override { return shared_ != nullptr; }
  [[nodiscard]] ChannelSet get_read_channels(PeerId /*peer*/) const override { return channels_; }

  void add_readiness(ChannelReadiness& readiness) override {
    readiness.expected |= channels_;
    const TimePoint now = host_->get_time();
    for (const ChannelConfig& config : configs_) {
      if (config.forward) {
        ConsumerMonitor monitor = make_monitor(*config.forward);
        const ChannelId id = config.send_options.channel;
        const bool is_usable =
            config.receipt_mode != ReceiptMode::exec || monitor.is_announced(now);
        readiness.ready[id] = (is_usable && monitor.is_ready(now)) || readiness.ready[id];
        readiness.unreachable[id] = monitor.is_unreachable(now);
      }
    }
  }

  void prefetch_peers(std::span<const PeerId> peers) const override {
    if (configs_.empty()) {
      return;
    }
    // Each loop follows one more pointer. Its steps are independent, so their misses overlap.
    prefetched_channels_.clear();
    for (const PeerId id : peers) {
      if (const auto peer = peers_.find(id); peer != peers_.end()) {
        prefetch_object(peer->second.context.counters.forwarded);
        if (UdpChannel* const channel = peer->second.channels.front().get()) {
          prefetch_object(channel->get_egress());
          prefetched_channels_.push_back(channel);
        }
      }
    }
    for (UdpChannel* const channel : prefetched_channels_) {
      channel->get_egress().prefetch_linked_state();
    }
  }

  void write_delivery(const Delivery& delivery, std::string_view peer_name) override {
    PeerChannels& peer = find_or_add_peer(delivery.peer, peer_name);
    if (const auto& channel = peer.channels[find_channel_index(delivery.channel)]) {
      append_delivery(channel->get_egress(), delivery);
    } else {
      peer.context.counters.count_drops(ChannelDropReason::socket_error);
    }
  }

  void handle_event(const Event& event, std::string_view peer_name) override {
    const auto* const report = std::get_if<OutcomeReport>(&event.detail);
    if (report != nullptr &&
        (report->outcome != Outcome::refused || !peers_.contains(event.peer))) {
      return;
    }
    flush_batch();  // A notice must follow the earlier deliveries.
    // An outcome may name an earlier peer of these channels, so it does not rename them.
    const PeerChannels& peer =
        report != nullptr ? peers_.at(event.peer) : find_or_add_peer(event.peer, peer_name);
    for (const auto& channel : peer.channels) {
      if (channel) {
        channel->handle_event(host_->get_time(), event, peer_name);
      }
    }
  }

  void flush() override {
    flush_batch();
    if (worker_.ports.is_ticking() && tick_time_ != kNever) {
      if (const TimePoint now = host_->get_time(); now >= tick_time_) {
        handle_tick(now);
      }
    }
    update_timer();
  }

  void remove_peer(PeerId peer) override {
    flush_batch();
    offer_bursts(host_->get_time(), kNever);
    peers_.erase(peer);
    peer_order_.erase(peer);
  }

 private:
  struct PeerChannels {
    PeerChannels(UdpPort& port, PeerId peer, std::string_view name)
        : context{peer, std::string{name}, port.worker_.ports.get_counters(peer), port.worker_},
          channels(port.configs_.size()) {}

    ChannelContext context;
    /// One for each of `configs_`. Null while its socket cannot be opened.
    absl::InlinedVector<std::unique_ptr<UdpChannel>, 4> channels;
  };

  /// Reads a bounded amount from the readable sockets. Returns false if no channel's was readable.
  bool read_sockets(TimePoint now) {
    bool has_input = false;
    for (const std::uint64_t token : host_->poll_tokens()) {
      if (token == ChannelHost::kTimerToken) {
        timer_expiry_ = kNever;
        continue;
      }
      if (token == ReceiptPort::kPollerToken) {
        worker_.receipt_port.read_receipts();
        continue;
      }
      const PeerChannels& peer = peers_.at(static_cast<PeerId>(token / kTokensPerPeer));
      UdpChannel& channel = *peer.channels[token % kTokensPerPeer];
      const bool was_empty = channel.get_bursts().is_empty();
      channel.read_datagrams(now);
      has_input = true;
      if (was_empty && !channel.get_bursts().is_empty()) {
        ingress_channels_.push_back(&channel);
      }
    }
    return has_input;
  }

  /// Collects consecutive deliveries for one UdpEgress, so that they take one system call.
  void append_delivery(UdpEgress& egress, const Delivery& delivery) {
    if (delivery.payload.size() > kMaxPacketSize) {
      flush_batch();
      egress.write_deliveries({&delivery, 1});
      return;
    }
    if (!batch_.can_append(delivery)) {
      prefetch_object(egress);  // It loads during the system call.
      flush_batch();
    }
    batch_egress_ = &egress;
    batch_.append_delivery(delivery);
  }

  void flush_batch() {
    if (!batch_.is_empty()) {
      batch_egress_->write_deliveries(batch_.get_deliveries());
      batch_.clear();
    }
  }

  [[nodiscard]] std::size_t find_channel_index(ChannelId channel) const {
    const auto get_id = [](const ChannelConfig& config) { return config.send_options.channel; };
    return static_cast<std::size_t>(std::ranges::find(configs_, channel, get_id) -
                                    configs_.begin());
  }

  PeerChannels& find_or_add_peer(PeerId peer_id, std::string_view name) {
    const auto entry = peers_.find(peer_id);
    if (entry == peers_.end()) {
      open_channels_or_log(peer_id, name);
      return peers_.at(peer_id);
    }
    if (entry->second.context.peer_name != name) {
      flush_batch();
      entry->second.context.peer_name = name;
    }
    return entry->second;
  }

  Result<void> open_channel(PeerChannels& peer, std::size_t index) {
    const auto token = static_cast<std::uint64_t>(peer.context.peer) * kTokensPerPeer + index;
    const ChannelConfig& config = configs_[index];
    const auto add_channel = [&](std::unique_ptr<ChannelSocket> socket) {
      peer.channels[index] = std::make_unique<UdpChannel>(peer.context, config, std::move(socket));
    };
    if (shared_ == nullptr) {
      return open_channel_socket(*host_, config, configs_, token).map(add_channel);
    }
    return shared_->ports.bind_source(
        peer.context.peer_name, config, configs_, [&](const SocketAddress& source) {
          return open_channel_socket(*host_, config, source, token).map(add_channel);
        });
  }

  /// Returns the view that any flow has of the application at `address`.
  [[nodiscard]] ConsumerMonitor make_monitor(const SocketAddress& address) const {
    return {*host_, worker_.consumers, address, address, false};
  }

  void open_channels_or_log(PeerId peer_id, std::string_view name) {
    if (const auto result = open_channels(peer_id, name); !result) {
      log_message(LogLevel::error, "{}: cannot open its sockets: {}", name, result.error().message);
    }
  }

  /// Offers the bursts that are complete by `now` or `max_completion_time`, oldest first. Out of
  /// that order, an old datagram's deadline would end the receiver's wait for younger predecessors.
  void offer_bursts(TimePoint now, TimePoint max_completion_time = kDistantPast) {
    const auto get_rank = [&](const UdpChannel* channel) {
      const BurstAssembler& bursts = channel->get_bursts();
      const bool is_complete = bursts.get_completion_time() <= std::max(now, max_completion_time);
      return is_complete ? bursts.get_capture_time() : kNever;
    };
    while (!ingress_channels_.empty()) {
      const auto channel = std::ranges::min_element(ingress_channels_, {}, get_rank);
      if (get_rank(*channel) == kNever) {
        return;
      }
      (*channel)->offer_burst(now);
      if ((*channel)->get_bursts().is_empty()) {
        ingress_channels_.erase(channel);
      }
    }
  }

  void handle_tick(TimePoint now) {
    tick_time_ = kNever;
    const bool has_all_receipts = worker_.receipt_port.read_receipts();
    for (auto next = worker_.active_egresses.begin(); next != worker_.active_egresses.end();) {
      if (UdpEgress& egress = *next++; !egress.handle_tick(now, has_all_receipts)) {
        egress.unlink();
      }
    }
  }

  /// Maintains the next slice of the peers. The maintenance stays due until the last one.
  void maintain_channels(TimePoint now) {
    if (maintenance_cursor_ == PeerId{}) {
      std::ranges::transform(configs_, route_sources_.begin(), [&](const ChannelConfig& config) {
        return config.forward ? host_->find_route_source(*config.forward) : std::nullopt;
      });
    }
    const TimePoint end_time = host_->get_time() + kSliceDuration;
    for (auto next = peer_order_.lower_bound(maintenance_cursor_); next != peer_order_.end();) {
      maintain_peer(now, peers_.at(*next));
      if (++next != peer_order_.end() && host_->get_time() >= end_time) {
        maintenance_cursor_ = *next;
        return;
      }
    }
    maintenance_cursor_ = {};
    worker_.refusal_log.write_message(now);
    worker_.receipt_port.read_receipts();  // Notes that the socket is empty, for arrival times.
    maintenance_time_ = now + kMaintenanceInterval;
    for (auto& [index, host] : forward_hosts_) {
      host.request_lookup(now);
      host.update_addresses(now);
      follow_forward_host(now, index, host.get_addresses());
    }
  }

  void maintain_peer(TimePoint now, const PeerChannels& peer) {
    open_channels_or_log(peer.context.peer, peer.context.peer_name);
    for (std::size_t index = 0; index < configs_.size(); ++index) {
      if (const auto& channel = peer.channels[index]) {
        channel->get_egress().follow_route(route_sources_[index]);
        channel->write_reports(now);
        if (!configs_[index].forward_host.empty()) {
          application_times_[index] =
              std::max(application_times_[index], channel->get_application_time());
        }
      }
    }
  }

  [[nodiscard]] bool is_usable_forward(TimePoint now, const ChannelConfig& config,
                                       const SocketAddress& address) {
    if (is_wildcard(address) || !can_forward_to(config, address) ||
        !host_->find_route_source(address)) {
      return false;
    }
    // Bare replies would end, so the application must evidently have no other address.
    const bool ends_identification = shared_ != nullptr &&
                                     has_robot_addresses(config, *config.forward) &&
                                     !has_robot_addresses(config, address);
    return !ends_identification || (make_monitor(address).look_up_socket(now) &&
                                    !make_monitor(*config.forward).look_up_socket(now));
  }

  void follow_forward_host(TimePoint now, std::size_t index, std::vector<SocketAddress> addresses) {
    ChannelConfig& config = configs_[index];
    const ForwardState state{*config.forward,
                             std::exchange(application_times_[index], kDistantPast),
                             worker_.consumers.find_destination(now, *config.forward)->error_time};
    std::erase_if(addresses, [&](const SocketAddress& address) {
      return !is_usable_forward(now, config, address);
    });
    const auto address = select_forward_address(now, state, addresses);
    if (!address) {
      return;
    }
    log_message(LogLevel::info, "channel {}: forwarding to {} at {}", config.send_options.channel,
                config.forward_host, to_string(*address));
    config.forward = address;
    offer_bursts(now, kNever);
    for (auto& [peer_id, peer] : peers_) {
      if (config.listen) {
        peer.channels[index]->get_egress().set_destination(*address);
      } else {
        peer.channels[index] = nullptr;  // The source address depends on the destination.
        open_channels_or_log(peer_id, peer.context.peer_name);
      }
    }
  }

  void update_timer() {
    if (tick_time_ == kNever && !worker_.active_egresses.empty()) {
      tick_time_ = host_->get_time() + kTickInterval;
    }
    TimePoint expiry =
        std::min(maintenance_time_, worker_.ports.is_ticking() ? kNever : tick_time_);
    for (const UdpChannel* channel : ingress_channels_) {
      expiry = std::min(expiry, channel->get_bursts().get_completion_time());
    }
    if (expiry < timer_expiry_) {
      timer_expiry_ = expiry;
      host_->set_timer(expiry);
    }
  }

  std::vector<ChannelConfig> configs_;  ///< With the current `forward` addresses.
  std::vector<std::pair<std::size_t, io::TrackedHost>> forward_hosts_;  ///< By channel index.
  ChannelSet channels_;
  SharedChannelState* shared_;
  std::unique_ptr<ChannelHost> host_;
  ConsumerRegistry own_consumers_;  ///< Used without `shared_`.
  WorkerContext worker_;
  TimePoint tick_time_ = kNever;
  TimePoint timer_expiry_ = kNever;
  TimePoint maintenance_time_ = kDistantPast;
  PeerId maintenance_cursor_{};  ///< The first peer of the next slice.
  /// By channel index: the latest UdpChannel::get_application_time in the current maintenance.
  std::vector<TimePoint> application_times_ = std::vector(configs_.size(), kDistantPast);
  /// By channel index: the result of find_route_source in the current maintenance.
  std::vector<std::optional<SocketAddress>> route_sources_{configs_.size()};
  absl::node_hash_map<PeerId, PeerChannels> peers_;
  absl::btree_set<PeerId> peer_order_;         ///< The keys of `peers_`.
  std::vector<UdpChannel*> ingress_channels_;  ///< Those with a burst.
  UdpEgress* batch_egress_ = nullptr;          ///< Valid while `batch_` is not empty.
  DeliveryBatch batch_;
  mutable std::vector<UdpChannel*> prefetched_channels_;
};

}  // namespace

Result<void> add_udp_port(PortSet& ports, std::span<const ChannelConfig> configs,
                          SharedChannelState* shared, Result<std::unique_ptr<ChannelHost>> host) {
  return check_all(host).and_then([&] {
    auto port = std::make_unique<UdpPort>(ports, configs, shared, std::move(*host));
    return port->open_receipt_port()
        .and_then([&] {
          return shared == nullptr ? port->open_channels(kOnlyPeer, "-") : Result<void>{};
        })
        .and_then([&] { return ports.add_port(std::move(port)); });
  });
}

}  // namespace mpdgram::daemon
