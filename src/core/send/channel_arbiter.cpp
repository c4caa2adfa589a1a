#include "core/send/channel_arbiter.h"

#include <boost/container/static_vector.hpp>

#include "core/send/frame_predictor.h"

namespace mpdgram::send {
namespace {

/// Bounds the time of an offer. Further channels neither leave room nor get it.
constexpr std::size_t kMaxChannelCount = 32;
/// Room is left for a batch that is predicted this far ahead, or that is this late.
constexpr Duration kMaxLead = 50ms;
constexpr Duration kMaxLag = 10ms;

}  // namespace

double ChannelArbiter::Channel::compute_claim(TimePoint now, const Flow& flow) const {
  const double rate = flows[0].offered_rate.get_rate(now) + flows[1].offered_rate.get_rate(now) + 1;
  return flow.refused_rate.get_rate(now) / (flow.offered_rate.get_rate(now) + 1) / (rate * rate);
}

std::size_t ChannelArbiter::compute_reserved_bytes(TimePoint now, const SendOptions& options,
                                                   std::size_t bytes, double rate) const {
  const auto own = std::ranges::find(channels_, make_channel_key(options), &Channel::key);
  if (own == channels_.end()) {
    return 0;
  }
  const double own_claim = own->compute_claim(now, own->flows[own->is_large(bytes) ? 1 : 0]);
  boost::container::static_vector<std::pair<Duration, double>, 2 * kMaxChannelCount> batches;
  for (const Channel& other : channels_) {
    // A much longer lifetime waits behind this batch, and must not displace it.
    if (&other == &*own || other.priority != options.priority ||
        other.lifetime > std::max(options.lifetime, 2 * kDefaultLifetime)) {
      continue;
    }
    for (const Flow& flow : other.flows) {
      const Duration lead = flow.offer_time + flow.interval - now;
      if (lead > -kMaxLag && lead < kMaxLead && other.compute_claim(now, flow) > own_claim) {
        batches.emplace_back(std::max<Duration>(lead, 0s), flow.bytes);
      }
    }
  }
  std::ranges::sort(batches);
  double total_bytes = 0;
  double reserved_bytes = 0;
  for (const auto& [lead, batch_bytes] : batches) {
    total_bytes += batch_bytes;
    reserved_bytes = std::max(reserved_bytes, total_bytes - rate * to_seconds(lead));
  }
  return static_cast<std::size_t>(reserved_bytes);
}

void ChannelArbiter::record_offer(TimePoint now, const SendOptions& options, std::size_t bytes,
                                  bool is_refused) {
  refusal_time_ = is_refused ? now : refusal_time_;
  if (!is_active(now)) {
    return;
  }
  auto channel = std::ranges::find(channels_, make_channel_key(options), &Channel::key);
  if (channel == channels_.end()) {
    std::erase_if(channels_, [now](const Channel& old) {
      return now > old.flows[0].offer_time + kMemoryTime;
    });
    if (channels_.size() == kMaxChannelCount) {
      return;
    }
    channel =
        channels_.insert(channels_.end(), {.key = make_channel_key(options), .mean_bytes = bytes});
  }
  Flow& flow = channel->flows[channel->is_large(bytes) ? 1 : 0];
  channel->priority = options.priority;
  channel->lifetime = options.lifetime;
  channel->mean_bytes = (7 * channel->mean_bytes + bytes) / 8;
  if (now - flow.offer_time >= FramePredictor::kMaxCallInterval) {
    flow.interval = now - std::exchange(flow.offer_time, now);
    flow.bytes = 0;
  }
  flow.bytes += static_cast<double>(bytes);
  flow.offered_rate.add_amount(now, static_cast<double>(bytes));
  flow.refused_rate.add_amount(now, is_refused ? static_cast<double>(bytes) : 0);
}

}  // namespace mpdgram::send
