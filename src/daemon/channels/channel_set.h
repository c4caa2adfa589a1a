#pragma once

#include <span>
#include <vector>

#include "daemon/channels/udp_channel.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {

/// The number of poller tokens to reserve for a ChannelSet.
inline constexpr std::uint64_t kChannelTokenCount = 256;

using ChannelOpener = absl::FunctionRef<Result<UdpChannel>(const ChannelConfig&)>;

/// The channels of one peer.
class ChannelSet {
 public:
  /// Opens all of `configs` or none. The token of each in `poller` is `first_token` plus its index.
  [[nodiscard]] Result<void> open_channels(std::span<const ChannelConfig> configs,
                                           io::Poller& poller, std::uint64_t first_token,
                                           ChannelOpener open_channel);
  /// Uses UdpChannel::open, and tokens from 0.
  [[nodiscard]] Result<void> open_channels(std::span<const ChannelConfig> configs,
                                           io::Poller& poller);

  void read_datagrams(std::size_t channel_index, io::ReceiveBatch& storage,
                      BatchHandler send_batch);
  void write_datagram(const Delivery& delivery, std::string_view peer_name);
  /// `batch` must not be empty.
  void write_batch(const DeliveryBatch& batch, std::string_view peer_name);
  void write_notice(const Event& event, std::string_view peer_name);

  /// Counts `batch` as dropped because of the robot's lease. Returns a result for a BatchHandler.
  SendResult reject_without_lease(Batch batch);

  [[nodiscard]] bool has_channel(ChannelId channel) const;
  [[nodiscard]] bool has_open_failed() const { return has_open_failed_; }
  [[nodiscard]] const ChannelCounters& get_counters() const { return counters_; }

 private:
  /// Returns null, and counts `deliveries` as dropped, if their common channel is not open.
  UdpChannel* find_egress_channel(std::span<const Delivery> deliveries, std::string_view peer_name);

  std::vector<UdpChannel> channels_;
  ChannelCounters counters_;
  bool has_open_failed_ = false;
};

}  // namespace mpdgram::daemon
