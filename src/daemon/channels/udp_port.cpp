#include "daemon/channels/udp_port.h"

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "runtime/io/event_sources.h"

namespace mpdgram::daemon {
namespace {

/// The token of a socket is PeerId * kTokensPerPeer + channel index.
constexpr std::uint64_t kTokensPerPeer = 256;
constexpr std::uint64_t kTimerToken = kTokensPerPeer << 32U;
constexpr Duration kReopenInterval = std::chrono::seconds{1};
constexpr std::size_t kEgressBatchCount = 128;

using ChannelOpener =
    std::function<Result<UdpChannel>(const std::string& peer_name, const ChannelConfig&)>;

/// The UDP channels of all peers of one worker.
class UdpPort final : public ApplicationPort {
 public:
  static Result<std::unique_ptr<UdpPort>> open(PortSet& ports,
                                               std::span<const ChannelConfig> configs,
                                               ChannelOpener open_channel) {
    auto poller = io::Poller::open();
    auto timer = io::Timer::open();
    return check_all(poller, timer)
        .and_then([&] { return poller->add_descriptor(timer->get_descriptor(), kTimerToken); })
        .map([&] {
          return std::make_unique<UdpPort>(ports, configs, std::move(open_channel),
                                           std::move(*poller), std::move(*timer));
        });
  }

  UdpPort(PortSet& ports, std::span<const ChannelConfig> configs, ChannelOpener open_channel,
          io::Poller poller, io::Timer timer)
      : ports_(ports),
        configs_(configs),
        open_channel_(std::move(open_channel)),
        poller_(std::move(poller)),
        timer_(std::move(timer)) {}

  /// Opens all channels of `peer_id` or none.
  Result<void> open_channels(PeerId peer_id) {
    PeerChannels& peer = peers_[peer_id];
    peer.counters = &ports_.get_counters(peer_id);
    std::vector<UdpChannel> channels;
    for (const ChannelConfig& config : configs_) {
      auto result = open_channel_(peer.name, config).and_then([&](UdpChannel channel) {
        const auto token = static_cast<std::uint64_t>(peer_id) * kTokensPerPeer + channels.size();
        channels.push_back(std::move(channel));
        return poller_.add_descriptor(channels.back().get_socket().get_descriptor(), token);
      });
      if (!result) {
        return result;
      }
    }
    peer.channels = std::move(channels);
    return {};
  }

  [[nodiscard]] int get_descriptor() const override { return poller_.get_descriptor(); }

  void handle_readable() override {
    for (const std::uint64_t token : poller_.wait_for_events(Duration::zero())) {
      if (token == kTimerToken) {
        reopen_channels();
        continue;
      }
      const auto peer_id = static_cast<PeerId>(token / kTokensPerPeer);
      PeerChannels& peer = peers_.at(peer_id);
      peer.channels[token % kTokensPerPeer].read_datagrams(
          ingress_batch_,
          [&](Batch batch, const SendOptions& options) {
            return ports_.send_batch(peer_id, batch, options);
          },
          *peer.counters);
    }
  }

  [[nodiscard]] bool has_channel(PeerId /*peer*/, ChannelId channel) const override {
    return std::ranges::any_of(
        configs_, [&](const auto& config) { return config.send_options.channel == channel; });
  }

  void write_delivery(const Delivery& delivery, std::string_view peer_name) override {
    PeerChannels& peer = find_or_add_peer(delivery.peer, peer_name);
    if (peer.channels.empty()) {
      peer.counters->count_drops(ChannelDropReason::socket_error);
      return;
    }
    if (peer.egress_batch == nullptr) {
      if (egress_peers_.size() == kEgressBatchCount) {
        flush();
      }
      if (egress_peers_.size() == egress_batches_.size()) {
        egress_batches_.push_back(std::make_unique<DeliveryBatch>());
      }
      peer.egress_batch = egress_batches_[egress_peers_.size()].get();
      egress_peers_.push_back(&peer);
    } else if (!peer.egress_batch->can_append(delivery)) {
      peer.flush_egress_batch();
    }
    peer.egress_batch->append_delivery(delivery);
  }

  void handle_event(const Event& event, std::string_view peer_name) override {
    if (std::holds_alternative<OutcomeReport>(event.detail)) {
      return;
    }
    flush();  // A notice must follow the earlier deliveries.
    for (UdpChannel& channel : find_or_add_peer(event.peer, peer_name).channels) {
      channel.write_notice(event, peer_name);
    }
  }

  void flush() override {
    for (PeerChannels* peer : egress_peers_) {
      peer->flush_egress_batch();
      peer->egress_batch = nullptr;
    }
    egress_peers_.clear();
  }

  void remove_peer(PeerId peer) override {
    flush();
    peers_.erase(peer);
  }

 private:
  struct PeerChannels {
    std::string name;
    ChannelCounters* counters = nullptr;
    std::vector<UdpChannel> channels;       ///< Empty if they could not be opened.
    DeliveryBatch* egress_batch = nullptr;  ///< Null or not empty.

    void flush_egress_batch() {
      const ChannelId channel = egress_batch->get_deliveries().front().channel;
      std::ranges::find(channels, channel, &UdpChannel::get_id)
          ->write_batch(*egress_batch, name, *counters);
      egress_batch->clear();
    }
  };

  PeerChannels& find_or_add_peer(PeerId peer_id, std::string_view name) {
    const auto [entry, is_new] = peers_.try_emplace(peer_id);
    if (entry->second.name != name) {
      flush();
      entry->second.name = name;
    }
    if (is_new) {
      try_open_channels(peer_id);
    }
    return entry->second;
  }

  void try_open_channels(PeerId peer_id) {
    if (const auto result = open_channels(peer_id); !result) {
      log_message(LogLevel::error, "{}: cannot open its sockets: {}", peers_[peer_id].name,
                  result.error().message);
      const TimePoint now = io::read_host_time();
      if (!std::exchange(is_reopen_due_, true)) {
        timer_.set_expiry(now, now + kReopenInterval);
      }
    }
  }

  void reopen_channels() {
    is_reopen_due_ = false;
    timer_.set_expiry({}, kNever);
    for (const auto& [peer_id, peer] : peers_) {
      if (peer.channels.empty()) {
        try_open_channels(peer_id);
      }
    }
  }

  PortSet& ports_;
  std::span<const ChannelConfig> configs_;
  ChannelOpener open_channel_;
  io::Poller poller_;
  io::Timer timer_;
  bool is_reopen_due_ = false;
  absl::node_hash_map<PeerId, PeerChannels> peers_;
  io::ReceiveBatch ingress_batch_ = make_ingress_batch();
  /// A gateway delivers round-robin, so the frames of several robots are collected at once.
  std::vector<std::unique_ptr<DeliveryBatch>> egress_batches_;
  /// The owners of the first `egress_batches_`. Empty after flush.
  std::vector<PeerChannels*> egress_peers_;
};

}  // namespace

Result<void> add_udp_port(PortSet& ports, std::span<const ChannelConfig> configs) {
  const auto open_channel = [](const std::string& /*peer_name*/, const ChannelConfig& config) {
    return UdpChannel::open(config);
  };
  return UdpPort::open(ports, configs, open_channel).and_then([&](std::unique_ptr<UdpPort> port) {
    return port->open_channels(kOnlyPeer).and_then([&] { return ports.add_port(std::move(port)); });
  });
}

Result<void> add_udp_port(PortSet& ports, std::span<const ChannelConfig> configs,
                          PortRegistry& registry) {
  return UdpPort::open(ports, configs, std::bind_front(&PortRegistry::open_channel, &registry))
      .and_then([&](std::unique_ptr<UdpPort> port) { return ports.add_port(std::move(port)); });
}

}  // namespace mpdgram::daemon
