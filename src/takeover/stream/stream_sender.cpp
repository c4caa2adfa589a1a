#include "takeover/stream/stream_sender.h"

#include <algorithm>

namespace mpdgram::takeover {

std::uint64_t StreamSender::Substream::get_awaited_end(TimePoint now, RouteId next_route) const {
  if (next_route != route) {
    return now <= route_deadline ? next_index : 0;
  }
  return now <= awaited_deadline ? route_start : 0;
}

void StreamSender::Substream::expire_batches(TimePoint now) {
  for (; !batch_ends.empty() && batch_ends.front().first < now; batch_ends.pop_front()) {
    expired_end = batch_ends.front().second;
  }
}

std::vector<StreamHeader> StreamSender::make_headers(TimePoint now, RouteId route,
                                                     const SendOptions& options,
                                                     std::size_t count) const {
  StreamHeader header{
      .channel = options.channel, .subchannel = options.subchannel, .priority = options.priority};
  if (const auto entry = substreams_.find(header.get_substream()); entry != substreams_.end()) {
    header.index = entry->second.next_index;
    header.awaited_end = entry->second.get_awaited_end(now, route);
  }
  std::vector<StreamHeader> headers;
  for (std::size_t offset = 0; offset < count; ++offset, ++header.index) {
    header.starts_batch = offset == 0;
    header.ends_batch = offset + 1 == count;
    headers.push_back(header);
  }
  return headers;
}

void StreamSender::record_batch(TimePoint now, RouteId route, const SendOptions& options,
                                std::size_t count) {
  Substream& substream = substreams_[get_substream_id(options.channel, options.subchannel)];
  if (std::exchange(substream.route, route) != route) {
    substream.route_start = substream.next_index;
    substream.awaited_deadline = substream.route_deadline;
  }
  const TimePoint deadline = options.capture_time.value_or(now) + options.lifetime;
  substream.next_index += count;
  substream.route_deadline = std::max(substream.route_deadline, deadline);
  substream.latest_deadline = std::max(substream.latest_deadline, deadline);
  substream.expire_batches(now);
  substream.batch_ends.emplace_back(substream.latest_deadline, substream.next_index);
}

void StreamSender::abandon_other_routes(RouteId route) {
  for (auto& [id, substream] : substreams_) {
    substream.awaited_deadline = TimePoint::min();
    if (substream.route != route) {
      substream.route_deadline = TimePoint::min();
    }
  }
}

void StreamSender::set_holder_channels(const std::optional<ChannelSet>& channels) {
  for (auto& [id, substream] : substreams_) {
    if (!is_read_by_holder(get_substream_channel(id))) {
      substream.holder_start = substream.next_index;
    }
  }
  holder_channels_ = channels;
}

std::vector<SubstreamProgress> StreamSender::collect_progress(TimePoint now, bool is_final) {
  std::vector<SubstreamProgress> progress;
  visit_in_turn(substreams_, progress_cursor_, [&](SubstreamId id, Substream& substream) {
    substream.expire_batches(now);
    if (is_final || substreams_.size() <= kMaxProgressCount ||
        now < substream.latest_deadline + kProgressRetention) {
      const bool is_read = is_read_by_holder(get_substream_channel(id));
      progress.push_back({id, substream.expired_end,
                          static_cast<std::uint32_t>(substream.next_index - substream.expired_end),
                          is_read ? std::optional{substream.holder_start} : std::nullopt,
                          holder_channels_ && !is_read});
    }
    return progress.size() < kMaxProgressCount;
  });
  return progress;
}

}  // namespace mpdgram::takeover
