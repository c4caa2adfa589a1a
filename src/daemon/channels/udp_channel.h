#pragma once

#include <optional>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "daemon/channels/channel_counters.h"
#include "daemon/channels/delivery_batch.h"
#include "daemon/config/config.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

/// The most datagrams that are read, and thereby offered, together: a keyframe of 150 kB.
inline constexpr std::size_t kIngressBatchSize = 128;

/// Receives datagrams from an application, with their capture time in the options.
using BatchHandler = absl::FunctionRef<SendResult(Batch, const SendOptions&)>;

/// Returns the storage for UdpChannel::read_datagrams, which all channels of a thread share.
[[nodiscard]] io::ReceiveBatch make_ingress_batch();

/// Returns how many packets at the start of `packets`, which is not empty, arrived back to back.
/// A packet above kMaxPayloadSize is a burst by itself.
[[nodiscard]] std::size_t get_burst_length(std::span<const ReceivedPacket> packets);

/// The socket through which one channel of one peer reaches a UDP application.
class UdpChannel {
 public:
  /// Binds to `config.listen`. Without it, binds to `source` (default: any) and accepts datagrams
  /// from `config.forward` only. `config` must outlive the channel.
  [[nodiscard]] static Result<UdpChannel> open(const ChannelConfig& config,
                                               const SocketAddress& source = {});

  [[nodiscard]] ChannelId get_id() const { return config_->send_options.channel; }
  [[nodiscard]] const io::UdpSocket& get_socket() const { return socket_; }

  /// Passes the application's waiting datagrams to `send_batch`. Their age starts at the kernel's
  /// receive timestamp.
  void read_datagrams(io::ReceiveBatch& storage, BatchHandler send_batch,
                      ChannelCounters& counters);
  /// Sends `delivery` to the application, or a gap notice if its deadline has passed.
  void write_datagram(const Delivery& delivery, std::string_view peer_name,
                      ChannelCounters& counters);
  /// Has the effect of write_datagram on each delivery of `batch`, with less CPU time.
  void write_batch(const DeliveryBatch& batch, std::string_view peer_name,
                   ChannelCounters& counters);
  /// Tells the application about `event` if the channel has a header.
  void write_notice(const Event& event, std::string_view peer_name);

 private:
  UdpChannel(const ChannelConfig& config, io::UdpSocket socket)
      : config_(&config), socket_(std::move(socket)), destination_(config.forward) {}

  void offer_burst(std::span<const ReceivedPacket> burst, BatchHandler send_batch) const;
  /// Sends all of `deliveries` with one system call. Returns false if it has sent none, because a
  /// deadline has passed or the kernel has refused.
  bool try_send_segments(std::span<const Delivery> deliveries, std::string_view peer_name,
                         ChannelCounters& counters);
  /// Sends to the destination. Returns 0 or the errno value.
  int send_bytes(Payload bytes);

  const ChannelConfig* config_;
  io::UdpSocket socket_;
  std::optional<SocketAddress> destination_;
  std::uint64_t receive_drop_count_ = 0;
};

}  // namespace mpdgram::daemon
