#include "takeover/operator/successor_queue.h"

namespace mpdgram::takeover {

bool SuccessorQueue::must_wait(const RelayedDatagram& datagram) const {
  bool has_batch_end = datagram.ends_batch;
  if (const auto entry = channels_.find(datagram.channel); entry != channels_.end()) {
    const Position position{datagram.epoch, datagram.sequence};
    if (entry->second.datagrams.begin()->first < position) {
      return true;
    }
    has_batch_end = has_batch_end || position < entry->second.last_boundary;
  }
  return receiver_.awaits_message(datagram.channel, datagram.epoch) ||
         receiver_.awaits_placeholder(datagram) ||
         (datagram.part == RelayedPart::deferred &&
          (batches_.would_interrupt(datagram.priority, datagram.channel) || !has_batch_end));
}

void SuccessorQueue::hold_datagram(Link& link, const Delivery& delivery, RelayedDatagram datagram) {
  datagram.part = RelayedPart::deferred;
  auto entry = make_held_entry(link, delivery, datagram);
  const Position position{datagram.epoch, datagram.sequence};
  Channel& channel = channels_[datagram.channel];
  channel.deadlines.insert(entry.deadline);
  channel.datagrams.emplace(position,
                            Entry{std::move(entry.value), entry.deadline, arrival_count_++});
  if (datagram.starts_batch || datagram.ends_batch) {
    channel.last_boundary = std::max(channel.last_boundary, position);
  }
}

std::optional<HeldDatagram> SuccessorQueue::release_datagram(TimePoint now) {
  Channel* oldest = nullptr;
  std::uint64_t oldest_index = arrival_count_;
  for (auto& [channel_id, channel] : channels_) {
    if (const Entry& first = channel.datagrams.begin()->second;
        first.arrival_index < oldest_index &&
        (*channel.deadlines.begin() <= now || !must_wait(first.held.datagram))) {
      oldest = &channel;
      oldest_index = first.arrival_index;
    }
  }
  if (oldest == nullptr) {
    return std::nullopt;
  }
  Entry entry = std::move(oldest->datagrams.extract(oldest->datagrams.begin()).mapped());
  oldest->deadlines.erase(oldest->deadlines.find(entry.deadline));
  if (oldest->datagrams.empty()) {
    channels_.erase(entry.held.datagram.channel);
  }
  return std::move(entry.held);
}

TimePoint SuccessorQueue::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& [channel_id, channel] : channels_) {
    timeout = std::min(timeout, *channel.deadlines.begin());
  }
  return timeout;
}

}  // namespace mpdgram::takeover
