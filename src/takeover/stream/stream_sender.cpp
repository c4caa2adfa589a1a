#include "takeover/stream/stream_sender.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// An idle substream's progress is repeated for longer than a connection can be silent.
constexpr Duration kProgressRetention = std::chrono::seconds{10};
/// Keeps a request or a status within one packet.
constexpr std::size_t kMaxProgressCount = 64;

}  // namespace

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

std::vector<SubstreamProgress> StreamSender::collect_progress(TimePoint now) {
  std::vector<SubstreamProgress> progress;
  auto entry = substreams_.lower_bound(progress_cursor_);
  for (std::size_t count = 0; count < substreams_.size() && progress.size() < kMaxProgressCount;
       ++count, ++entry) {
    entry = entry == substreams_.end() ? substreams_.begin() : entry;
    auto& [id, substream] = *entry;
    substream.expire_batches(now);
    if (substreams_.size() <= kMaxProgressCount ||
        now < substream.latest_deadline + kProgressRetention) {
      progress.push_back(
          {id, substream.expired_end,
           static_cast<std::uint32_t>(substream.next_index - substream.expired_end)});
    }
    progress_cursor_ = id + 1;
  }
  return progress;
}

}  // namespace mpdgram::takeover
