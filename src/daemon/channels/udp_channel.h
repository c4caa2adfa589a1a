#pragma once

#include "daemon/channels/burst_assembler.h"
#include "daemon/channels/refusal_reporter.h"

namespace mpdgram::daemon {

/// Returns true if one of `channels` forwards to `port` or listens on it. As a source port, it
/// would keep the application from starting, and could receive the application's datagrams.
[[nodiscard]] bool is_configured_port(std::uint16_t port, std::span<const ChannelConfig> channels);

/// Binds to `config.listen`. Without it, binds to `source`, whose port must not be 0, and accepts
/// datagrams from `config.forward` only. A missing route is no error, since it may appear later.
[[nodiscard]] Result<std::unique_ptr<ChannelSocket>> open_channel_socket(
    ChannelHost& host, const ChannelConfig& config, const SocketAddress& source,
    std::uint64_t token);
/// Like open_channel_socket, on any source port other than the configured ones of `channels`.
[[nodiscard]] Result<std::unique_ptr<ChannelSocket>> open_channel_socket(
    ChannelHost& host, const ChannelConfig& config, std::span<const ChannelConfig> channels,
    std::uint64_t token);

/// The socket through which one channel of one peer reaches a UDP application.
class UdpChannel {
 public:
  /// `config` must outlive the channel.
  UdpChannel(ChannelContext& context, const ChannelConfig& config,
             std::unique_ptr<ChannelSocket> socket);

  [[nodiscard]] UdpEgress& get_egress() { return egress_; }
  [[nodiscard]] const BurstAssembler& get_bursts() const { return bursts_; }
  /// Returns when the application last sent a datagram, or its socket was last found.
  [[nodiscard]] TimePoint get_application_time();

  /// Moves the application's waiting datagrams to get_bursts(). Their age starts at the kernel's
  /// receive timestamp.
  void read_datagrams(TimePoint now);
  /// Sends the first of get_bursts() to the peer, or reports its refusal.
  void offer_burst(TimePoint now);
  void handle_event(TimePoint now, const Event& event, std::string_view peer_name);
  /// Writes the refusals that were held back. Call it at least once per second.
  void write_reports(TimePoint now);

 private:
  void handle_datagram(TimePoint now, const ReceivedPacket& packet);
  /// Returns true if `source` may become the destination of a channel without `forward`.
  [[nodiscard]] bool may_replace_destination(TimePoint now, const SocketAddress& source);
  void drop_datagrams(TimePoint now, ChannelDropReason reason, std::uint64_t count);

  ChannelContext& context_;
  const ChannelConfig& config_;
  std::unique_ptr<ChannelSocket> socket_;
  UdpEgress egress_{context_, config_, *socket_};
  bool identifies_peer_;  ///< False if the socket's address may have belonged to another peer.
  BurstAssembler bursts_{config_.batches_bursts};
  RefusalReporter refusals_{context_, config_.send_options.channel, egress_};
  std::uint64_t receive_drop_count_ = 0;
  TimePoint receive_time_ = kDistantPast;  ///< Of the latest datagram from the destination.
  SocketAddress logged_source_;
  bool has_logged_receipt_ = false;
};

}  // namespace mpdgram::daemon
