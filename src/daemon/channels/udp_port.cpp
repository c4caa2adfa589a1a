#include "daemon/channels/udp_port.h"

#include <algorithm>
#include <functional>

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "base/address_checks.h"
#include "base/error.h"
#include "daemon/channels/egress_batcher.h"
#include "daemon/channels/forward_host.h"
#include "daemon/common/logging.h"
#include "runtime/io/tracked_host.h"

namespace mpdgram::daemon {
namespace {

/// The token of a socket is PeerId * kTokensPerPeer + channel index.
constexpr std::uint64_t kTokensPerPeer = 256;
constexpr std::uint64_t kTimerToken = kTokensPerPeer << 32U;
constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kNoticeRetryInterval = 15ms;
/// Bounds the time that the maintenance takes from the worker's traffic at once.
constexpr Duration kSliceDuration = 500us;

using SocketOpener = std::function<Result<ChannelSocket>(
    const std::string& peer_name, const ChannelConfig&, std::span<const ChannelConfig> channels)>;

struct UdpPortResources {
  io::Poller poller;
  io::Timer timer;
  io::Notifier lookup_notifier;
  std::unique_ptr<SocketInspector> inspector;
  InputCounterReader counter_reader;
  std::shared_ptr<BacklogRegistry> backlogs;
};

/// The UDP channels of all peers of one worker.
class UdpPort final : public ApplicationPort {
 public:
  UdpPort(PortSet& ports, std::span<const ChannelConfig> configs, SocketOpener open_socket,
          UdpPortResources resources)
      : ports_(ports),
        configs_(configs.begin(), configs.end()),
        open_socket_(std::move(open_socket)),
        poller_(std::move(resources.poller)),
        timer_(std::move(resources.timer)),
        tracker_(std::move(resources.inspector), std::move(resources.counter_reader),
                 std::move(resources.backlogs)) {
    const auto notifier = std::make_shared<io::Notifier>(std::move(resources.lookup_notifier));
    for (std::size_t index = 0; index < configs_.size(); ++index) {
      channels_.set(configs_[index].send_options.channel);
      if (const std::string& host = configs_[index].forward_host; !host.empty()) {
        forward_hosts_.emplace_back(index, io::TrackedHost{host, notifier});
      }
    }
    update_timer();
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

  [[nodiscard]] int get_descriptor() const override { return poller_.get_descriptor(); }

  void handle_readable() override {
    // Read first, so that everything that has arrived by `now` is handled before the timeouts.
    const TimePoint now = io::read_host_time();
    const auto tokens = poller_.wait_for_events(Duration::zero());
    for (const std::uint64_t token : tokens) {
      if (token == kTimerToken) {
        timer_expiry_ = kNever;
        continue;
      }
      const PeerChannels& peer = peers_.at(static_cast<PeerId>(token / kTokensPerPeer));
      UdpChannel& channel = *peer.channels[token % kTokensPerPeer];
      const bool was_empty = channel.get_bursts().is_empty();
      channel.read_datagrams(now, ingress_batch_);
      if (was_empty && !channel.get_bursts().is_empty()) {
        ingress_channels_.push_back(&channel);
      }
    }
    offer_bursts(now);
    tracker_.handle_timeout(now, tokens.size() == io::Poller::kMaxEventCount);
    if (now >= notice_time_) {
      write_pending_notices();
    }
    if (now >= maintenance_time_) {
      maintain_channels(now);
    }
    update_timer();
  }

  [[nodiscard]] ChannelSet get_read_channels(PeerId /*peer*/) const override { return channels_; }

  void add_readiness(ChannelReadiness& readiness) override {
    readiness.expected |= channels_;
    for (const ChannelConfig& config : configs_) {
      if (config.forward && tracker_.is_ready(*config.forward)) {
        readiness.ready.set(config.send_options.channel);
      }
    }
  }

  void prefetch_peers(std::span<const PeerId> peers) const override {
    prefetch_values(peers_, peers);
  }

  void write_delivery(const Delivery& delivery, std::string_view peer_name) override {
    PeerChannels& peer = find_or_add_peer(delivery.peer, peer_name);
    if (const auto& channel = peer.channels[find_channel_index(delivery.channel)]) {
      batcher_.append_delivery(channel->get_egress(), delivery);
    } else {
      peer.context.counters.count_drops(ChannelDropReason::socket_error);
    }
  }

  void handle_event(const Event& event, std::string_view peer_name) override {
    if (const auto* report = std::get_if<OutcomeReport>(&event.detail);
        report != nullptr && report->outcome != Outcome::refused) {
      return;
    }
    batcher_.flush();  // A notice must follow the earlier deliveries.
    for (const auto& channel : find_or_add_peer(event.peer, peer_name).channels) {
      if (channel) {
        channel->handle_event(event);
      }
    }
  }

  void flush() override {
    batcher_.flush();
    update_timer();
  }

  void remove_peer(PeerId peer) override {
    batcher_.flush();
    offer_bursts(io::read_host_time(), kNever);
    peers_.erase(peer);
    peer_order_.erase(peer);
  }

 private:
  struct PeerChannels {
    PeerChannels(UdpPort& port, PeerId peer, std::string_view name)
        : context{peer,
                  std::string{name},
                  port.ports_,
                  port.ports_.get_counters(peer),
                  port.tracker_,
                  port.encoder_,
                  port.refusal_log_,
                  port.has_notices_},
          channels(port.configs_.size()) {}

    ChannelContext context;
    /// One for each of `configs_`. Null while its socket cannot be opened.
    absl::InlinedVector<std::unique_ptr<UdpChannel>, 4> channels;
  };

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
      batcher_.flush();
      entry->second.context.peer_name = name;
    }
    return entry->second;
  }

  Result<void> open_channel(PeerChannels& peer, std::size_t index) {
    const auto token = static_cast<std::uint64_t>(peer.context.peer) * kTokensPerPeer + index;
    return open_socket_(peer.context.peer_name, configs_[index], configs_)
        .and_then([&](ChannelSocket opened) {
          return poller_.register_descriptor(opened.socket.get_descriptor(), token)
              .map([&](io::PollerRegistration registration) {
                opened.registration = std::move(registration);
                peer.channels[index] =
                    std::make_unique<UdpChannel>(peer.context, configs_[index], std::move(opened));
              });
        });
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

  void write_pending_notices() {
    has_notices_ = false;
    notice_time_ = kNever;
    for (const auto& [peer_id, peer] : peers_) {
      for (const auto& channel : peer.channels) {
        if (channel) {
          channel->get_egress().write_pending_notices();
        }
      }
    }
  }

  /// Maintains the next slice of the peers. The maintenance stays due until the last one.
  void maintain_channels(TimePoint now) {
    if (maintenance_cursor_ == PeerId{}) {
      std::ranges::transform(configs_, route_sources_.begin(), [](const ChannelConfig& config) {
        return config.forward ? find_route_source(*config.forward) : std::nullopt;
      });
    }
    const TimePoint end_time = io::read_host_time() + kSliceDuration;
    for (auto next = peer_order_.lower_bound(maintenance_cursor_); next != peer_order_.end();) {
      maintain_peer(now, peers_.at(*next));
      if (++next != peer_order_.end() && io::read_host_time() >= end_time) {
        maintenance_cursor_ = *next;
        return;
      }
    }
    maintenance_cursor_ = {};
    refusal_log_.write_message(now);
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

  [[nodiscard]] bool is_usable_forward(const ChannelConfig& config, const SocketAddress& address) {
    if (is_wildcard(address) || !can_forward_to(config, address) || !find_route_source(address)) {
      return false;
    }
    // Bare replies would end, so the application must evidently have no other address.
    const bool ends_identification = !ports_.has_single_peer() &&
                                     has_robot_addresses(config, *config.forward) &&
                                     !has_robot_addresses(config, address);
    return !ends_identification ||
           (tracker_.has_socket(address) && !tracker_.has_socket(*config.forward));
  }

  void follow_forward_host(TimePoint now, std::size_t index, std::vector<SocketAddress> addresses) {
    ChannelConfig& config = configs_[index];
    const ForwardState state{*config.forward,
                             std::exchange(application_times_[index], kDistantPast),
                             tracker_.get_error_time(*config.forward)};
    std::erase_if(addresses, [&](const SocketAddress& address) {
      return !is_usable_forward(config, address);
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
    if (has_notices_ && notice_time_ == kNever) {
      notice_time_ = io::read_host_time() + kNoticeRetryInterval;
    }
    TimePoint expiry = std::min({maintenance_time_, notice_time_, tracker_.get_next_timeout()});
    for (const UdpChannel* channel : ingress_channels_) {
      expiry = std::min(expiry, channel->get_bursts().get_completion_time());
    }
    if (expiry < timer_expiry_) {
      timer_expiry_ = expiry;
      timer_.set_expiry(io::read_host_time(), expiry);
    }
  }

  PortSet& ports_;
  std::vector<ChannelConfig> configs_;  ///< With the current `forward` addresses.
  std::vector<std::pair<std::size_t, io::TrackedHost>> forward_hosts_;  ///< By channel index.
  ChannelSet channels_;
  SocketOpener open_socket_;
  io::Poller poller_;
  io::Timer timer_;
  TimePoint timer_expiry_ = kNever;
  TimePoint maintenance_time_ = kDistantPast;
  PeerId maintenance_cursor_{};  ///< The first peer of the next slice.
  /// By channel index: the latest UdpChannel::get_application_time in the current maintenance.
  std::vector<TimePoint> application_times_ = std::vector(configs_.size(), kDistantPast);
  /// By channel index: the result of find_route_source in the current maintenance.
  std::vector<std::optional<SocketAddress>> route_sources_{configs_.size()};
  EgressTracker tracker_;
  HeaderEncoder encoder_;
  RefusalLog refusal_log_;
  bool has_notices_ = false;
  TimePoint notice_time_ = kNever;
  absl::node_hash_map<PeerId, PeerChannels> peers_;
  absl::btree_set<PeerId> peer_order_;  ///< The keys of `peers_`.
  io::ReceiveBatch ingress_batch_ = make_ingress_batch();
  std::vector<UdpChannel*> ingress_channels_;  ///< Those with a burst.
  EgressBatcher batcher_;
};

Result<std::unique_ptr<UdpPort>> open_udp_port(PortSet& ports,
                                               std::span<const ChannelConfig> configs,
                                               SocketOpener open_socket,
                                               std::shared_ptr<BacklogRegistry> backlogs) {
  io::has_segmentation();  // Its probe must not delay a batch whose age is already in its header.
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  auto notifier = io::Notifier::open();
  auto inspector = open_socket_inspector();
  auto counter_reader = InputCounterReader::open();
  return check_all(poller, timer, notifier, inspector, counter_reader)
      .and_then([&] { return poller->add_descriptor(timer->get_descriptor(), kTimerToken); })
      .map([&] {
        return std::make_unique<UdpPort>(
            ports, configs, std::move(open_socket),
            UdpPortResources{std::move(*poller), std::move(*timer), std::move(*notifier),
                             std::move(*inspector), std::move(*counter_reader),
                             std::move(backlogs)});
      });
}

}  // namespace

Result<void> add_udp_port(PortSet& ports, std::span<const ChannelConfig> configs) {
  const auto open_socket = [](const std::string& /*peer_name*/, const ChannelConfig& config,
                              std::span<const ChannelConfig> channels) {
    return open_channel_socket(config, channels);
  };
  return open_udp_port(ports, configs, open_socket, std::make_shared<BacklogRegistry>())
      .and_then([&](std::unique_ptr<UdpPort> port) {
        return port->open_channels(kOnlyPeer, "-").and_then([&] {
          return ports.add_port(std::move(port));
        });
      });
}

Result<void> add_udp_port(PortSet& ports, std::span<const ChannelConfig> configs,
                          PortRegistry& registry, std::shared_ptr<BacklogRegistry> backlogs) {
  return open_udp_port(ports, configs, std::bind_front(&PortRegistry::open_socket, &registry),
                       std::move(backlogs))
      .and_then([&](std::unique_ptr<UdpPort> port) { return ports.add_port(std::move(port)); });
}

}  // namespace mpdgram::daemon
