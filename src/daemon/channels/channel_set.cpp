#include "daemon/channels/channel_set.h"

#include <algorithm>

#include "daemon/common/logging.h"

namespace mpdgram::daemon {

Result<void> ChannelSet::open_channels(std::span<const ChannelConfig> configs, io::Poller& poller,
                                       std::uint64_t first_token, ChannelOpener open_channel) {
  std::vector<UdpChannel> channels;
  for (const ChannelConfig& config : configs) {
    auto channel = open_channel(config);
    auto result = channel.and_then([&](const UdpChannel& opened) {
      return poller.add_descriptor(opened.get_socket().get_descriptor(),
                                   first_token + channels.size());
    });
    has_open_failed_ = !result;
    if (has_open_failed_) {
      return result;
    }
    channels.push_back(std::move(*channel));
  }
  channels_ = std::move(channels);
  return {};
}

Result<void> ChannelSet::open_channels(std::span<const ChannelConfig> configs, io::Poller& poller) {
  return open_channels(configs, poller, 0,
                       [](const ChannelConfig& config) { return UdpChannel::open(config); });
}

void ChannelSet::read_datagrams(std::size_t channel_index, io::ReceiveBatch& storage,
                                BatchHandler send_batch) {
  channels_[channel_index].read_datagrams(storage, send_batch, counters_);
}

void ChannelSet::write_datagram(const Delivery& delivery, std::string_view peer_name) {
  if (UdpChannel* channel = find_egress_channel({&delivery, 1}, peer_name)) {
    channel->write_datagram(delivery, peer_name, counters_);
  }
}

void ChannelSet::write_batch(const DeliveryBatch& batch, std::string_view peer_name) {
  if (UdpChannel* channel = find_egress_channel(batch.get_deliveries(), peer_name)) {
    channel->write_batch(batch, peer_name, counters_);
  }
}

UdpChannel* ChannelSet::find_egress_channel(std::span<const Delivery> deliveries,
                                            std::string_view peer_name) {
  const ChannelId channel_id = deliveries.front().channel;
  const auto channel = std::ranges::find(channels_, channel_id, &UdpChannel::get_id);
  if (channel != channels_.end()) {
    return &*channel;
  }
  if (has_open_failed_) {
    counters_.count_drops(ChannelDropReason::socket_error, deliveries.size());
  } else {
    counters_.count_drops(ChannelDropReason::unconfigured_channel, deliveries.size());
    log_message(LogLevel::warning, "{}: dropped a datagram, because channel {} is not configured",
                peer_name, channel_id);
  }
  return nullptr;
}

void ChannelSet::write_notice(const Event& event, std::string_view peer_name) {
  for (UdpChannel& channel : channels_) {
    channel.write_notice(event, peer_name);
  }
}

bool ChannelSet::has_channel(ChannelId channel) const {
  return std::ranges::find(channels_, channel, &UdpChannel::get_id) != channels_.end();
}

SendResult ChannelSet::reject_without_lease(Batch batch) {
  counters_.count_drops(ChannelDropReason::not_lease_holder, batch.size());
  return tl::unexpected{Refusal{.reason = RefusalReason::not_connected}};
}

}  // namespace mpdgram::daemon
