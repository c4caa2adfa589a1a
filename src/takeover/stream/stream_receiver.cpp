#include "takeover/stream/stream_receiver.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// 2 s of 64 Mbit/s. Beyond it, all waits end.
constexpr std::size_t kMaxHeldSize = std::size_t{16} << 20U;

std::size_t get_held_size(Payload payload) { return std::max(payload.size(), kMaxPayloadSize); }

}  // namespace

std::uint64_t StreamReceiver::Substream::find_batch_end() const {
  std::uint64_t expected_index = next_index;
  for (const auto& [index, datagram] : held) {
    if (std::max(expected_index, lost_end) < std::min(index, datagram.awaited_end)) {
      return 0;
    }
    const std::uint64_t offset = index - held.begin()->first;
    if (offset >= (datagram.starts_batch ? 1 : kMaxBatchSize)) {
      return index;
    }
    expected_index = index + 1;
    if (datagram.ends_batch) {
      return expected_index;
    }
  }
  return 0;
}

StreamReceiver::Substream& StreamReceiver::get_substream(SubstreamId id) {
  const auto [entry, is_new] = substreams_.try_emplace(id);
  if (is_new && !expected_channels_[get_substream_channel(id)]) {
    entry->second.gap_start = kMaxStreamIndex;
  }
  return entry->second;
}

TimePoint StreamReceiver::get_wait_end(const Substream& substream, const Delivery& delivery) const {
  const Output& output = (*outputs_)[static_cast<std::size_t>(delivery.priority)];
  const bool can_wait = delivery.deadline - kDefaultLifetime > output.batch_deadline;
  return output.substream != &substream && can_wait ? output.batch_deadline : TimePoint::min();
}

void StreamReceiver::insert_datagram(TimePoint now, const StreamHeader& header, Delivery delivery) {
  Substream& substream = get_substream(header.get_substream());
  if (header.index < substream.next_index || substream.held.contains(header.index)) {
    return;
  }
  substream.gap_start = std::min(substream.gap_start, header.index);
  if (header.awaited_end == 0) {
    substream.lost_end = std::max(substream.lost_end, header.index);
  }
  delivery.channel = header.channel;
  delivery.priority = header.priority;
  delivery.starts_batch = header.starts_batch;
  delivery.ends_batch = header.ends_batch;
  if (header.ends_batch && header.index == substream.next_index && substream.held.empty() &&
      get_wait_end(substream, delivery) <= now) {
    deliver_datagram(now, substream, delivery);
    return;
  }
  const TimePoint due_time = delivery.deadline - kReadMargin;
  held_size_ += get_held_size(delivery.payload);
  next_timeout_ = std::min(next_timeout_, due_time);
  waiting_substreams_.insert(header.get_substream());
  const bool extends_batch = !header.starts_batch && !header.ends_batch &&
                             !substream.held.empty() &&
                             substream.held.rbegin()->first + 1 == header.index;
  substream.held.emplace(header.index,
                         HeldDatagram{HeldDelivery{std::move(delivery)}, header.awaited_end});
  if (held_size_ > kMaxHeldSize) {
    flush_datagrams(now);
  } else if (due_time <= now || !extends_batch) {
    advance_substream(now, substream, due_time <= now ? header.index + 1 : 0);
  }
  if (held_size_ == 0) {
    next_timeout_ = kNever;
  }
}

void StreamReceiver::handle_progress(TimePoint now, std::span<const SubstreamProgress> progress,
                                     const ChannelSet& expected_channels, bool is_holder) {
  const std::size_t known_count = substreams_.size();
  for (const SubstreamProgress& entry : progress) {
    Substream& substream = get_substream(entry.substream);
    substream.miss_start = entry.is_unread ? kMaxStreamIndex : entry.holder_start.value_or(0);
    if (expected_channels[get_substream_channel(entry.substream)]) {
      if (is_holder && entry.holder_start >= substream.min_gap_start) {
        lower_gap_start(substream, entry.holder_start.value_or(kMaxStreamIndex));
      }
      substream.gap_start = std::min(substream.gap_start, entry.get_end());
      advance_substream(now, substream, entry.expired_end);
    }
  }
  // The gaps of an unknown substream start at index 0 only once all older ones have had their turn.
  const bool is_partial = progress.size() >= kMaxProgressCount && substreams_.size() > known_count;
  expected_channels_ = is_partial ? expected_channels_ & expected_channels : expected_channels;
}

void StreamReceiver::unsubscribe_channels(const ChannelSet& channels) {
  expected_channels_ &= ~channels;
  for (auto& [id, substream] : substreams_) {
    if (channels[get_substream_channel(id)]) {
      substream.gap_start = kMaxStreamIndex;
      substream.min_gap_start = substream.next_index;
    }
  }
}

void StreamReceiver::abandon_other_routes(TimePoint now) {
  for (const SubstreamId id : waiting_substreams_) {
    Substream& substream = substreams_.at(id);
    if (!substream.held.empty() &&
        substream.lost_end < substream.held.rbegin()->second.awaited_end) {
      substream.lost_end = substream.held.rbegin()->second.awaited_end;
      advance_substream(now, substream, 0);
    }
  }
}

void StreamReceiver::release_datagrams(TimePoint now, TimePoint horizon) {
  if (horizon < next_timeout_) {
    return;
  }
  next_timeout_ = kNever;
  std::erase_if(waiting_substreams_, [&](SubstreamId id) {
    Substream& substream = substreams_.at(id);
    std::uint64_t due_end = 0;
    for (const auto& [index, datagram] : substream.held) {
      due_end = datagram.deadline - kReadMargin <= horizon ? index + 1 : due_end;
    }
    advance_substream(now, substream, due_end);
    for (const auto& [index, datagram] : substream.held) {
      next_timeout_ = std::min(next_timeout_, datagram.deadline - kReadMargin);
    }
    return substream.held.empty();
  });
}

void StreamReceiver::advance_substream(TimePoint now, Substream& substream, std::uint64_t end) {
  do {
    while (!substream.held.empty() && substream.held.begin()->first < end) {
      auto node = substream.held.extract(substream.held.begin());
      skip_to(substream, node.key());
      held_size_ -= get_held_size(node.mapped().payload);
      deliver_datagram(now, substream, node.mapped());
    }
    skip_to(substream, end);
    end = substream.find_batch_end();
    if (const TimePoint wait_end =
            end > 0 ? get_wait_end(substream, substream.held.begin()->second) : now;
        wait_end > now) {
      next_timeout_ = std::min(next_timeout_, wait_end);
      return;
    }
  } while (end > 0);
}

void StreamReceiver::deliver_datagram(TimePoint now, Substream& substream,
                                      const Delivery& delivery) {
  Output& output = (*outputs_)[static_cast<std::size_t>(delivery.priority)];
  // The first part of a batch could wait no longer, and another datagram has followed it.
  const bool is_interrupted =
      !delivery.starts_batch && substream.is_inside_batch && output.substream != &substream;
  if (is_interrupted || now > delivery.deadline) {
    substream.is_inside_batch = is_interrupted ? !delivery.ends_batch : substream.is_inside_batch;
    skip_to(substream, substream.next_index + 1);
    return;
  }
  const bool is_rest_overdue = !delivery.ends_batch && delivery.deadline - kReadMargin <= now;
  output = {&substream, is_rest_overdue ? delivery.deadline : TimePoint::min()};
  substream.is_inside_batch = !delivery.ends_batch;
  ++substream.next_index;
  ++settled_count_;
  handle_delivery_(delivery);
}

void StreamReceiver::skip_to(Substream& substream, std::uint64_t index) {
  const std::uint64_t gap_start = std::max(substream.next_index, substream.gap_start);
  if (index > substream.next_index) {
    settled_count_ += index - std::exchange(substream.next_index, index);
  }
  report_gap(substream, gap_start, index);
}

void StreamReceiver::lower_gap_start(Substream& substream, std::uint64_t gap_start) {
  report_gap(substream, gap_start, std::min(substream.gap_start, substream.next_index));
  substream.gap_start = std::min(substream.gap_start, gap_start);
}

void StreamReceiver::report_gap(const Substream& substream, std::uint64_t begin,
                                std::uint64_t end) {
  if (begin < end) {
    gap_count_ += end - begin;
    handle_gap_(end - begin, end - std::clamp(substream.miss_start, begin, end));
  }
}

void StreamReceiver::reset_stream(const ChannelSet& expected_channels) {
  for (const auto& [id, substream] : substreams_) {
    if (!substream.held.empty()) {
      report_gap(substream, std::max(substream.next_index, substream.gap_start),
                 substream.held.rbegin()->first + 1);
    }
  }
  substreams_.clear();
  waiting_substreams_.clear();
  next_timeout_ = kNever;
  settled_count_ = gap_count_ = held_size_ = 0;
  expected_channels_ = expected_channels;
}

}  // namespace mpdgram::takeover
