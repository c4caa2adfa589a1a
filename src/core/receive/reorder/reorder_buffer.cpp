#include "core/receive/reorder/reorder_buffer.h"

#include <algorithm>
#include <bit>

namespace mpdgram::reorder {

[[gnu::flatten]] std::optional<DropReason> ReorderBuffer::insert_datagram(
    TimePoint now, SequenceNumber sequence, BufferedDatagram&& datagram, const PathHints& hints) {
  if (sequence != next_sequence_ || !entries_.empty() || now > datagram.deadline) {
    return store_datagram(now, sequence, std::move(datagram), &hints);
  }
  // Nothing precedes the datagram, so it needs no release time and has no hint to pass on.
  stream_.add_arrival(now, sequence, datagram.lifetime);
  entries_.push_back(
      {.datagram = std::move(datagram), .latest_send_time = hints.send_time, .has_arrived = true});
  if (policy_.uses_path_hints) {
    record_path_progress(sequence, hints);
  }
  is_readable_ = true;
  return std::nullopt;
}

[[gnu::noinline, gnu::flatten]] std::optional<DropReason> ReorderBuffer::store_datagram(
    TimePoint now, SequenceNumber sequence, BufferedDatagram&& datagram, const PathHints* hints) {
  const bool is_expired = now > datagram.deadline;
  if (sequence < next_sequence_) {
    return is_expired ? DropReason::expired : DropReason::after_gap;
  }
  // An expired datagram does not shorten the wait for predecessors with longer lifetimes.
  const TimePoint deadline = is_expired ? now + kDefaultLifetime : datagram.deadline;
  std::optional<DropReason> drop_reason;
  stream_.add_arrival(now, sequence, datagram.lifetime);
  if (!limit_wait(now, sequence + 1, policy_.get_release_time(now, deadline))) {
    drop_reason = DropReason::buffer_full;
  } else if (Entry& entry = entries_[sequence - next_sequence_]; entry.has_arrived) {
    drop_reason = DropReason::replayed;
  } else {
    entry.has_arrived = true;
    if (hints != nullptr) {
      entry.latest_send_time = hints->send_time;
      record_hints(sequence, *hints);
    }
    if (is_expired) {
      drop_reason = DropReason::expired;
    } else {
      entry.datagram = std::move(datagram);
    }
  }
  update_head(now);
  return drop_reason;
}

void ReorderBuffer::record_progress(TimePoint now, SequenceNumber end, const PathHints& hints) {
  if (policy_.uses_path_hints && end - next_sequence_ <= kCapacity) {
    record_path_progress(end, hints);
    update_head(now);
  }
}

std::optional<DropReason> ReorderBuffer::record_last_fragment(
    TimePoint now, SequenceNumber sequence, TimePoint deadline, const PathHints& hints,
    std::bitset<kMaxSubflows> message_slots) {
  if (sequence < next_sequence_ || (sequence - next_sequence_ < entries_.size() &&
                                    entries_[sequence - next_sequence_].has_arrived)) {
    return now > deadline ? DropReason::expired : DropReason::after_gap;
  }
  if (now > deadline) {
    return insert_datagram(now, sequence, {.deadline = deadline}, hints);
  }
  const bool fits = limit_wait(now, sequence + 1, deadline);
  if (fits) {
    record_hints(sequence, hints);
  }
  if (fits && policy_.uses_path_hints) {
    Entry& entry = entries_[sequence - next_sequence_];
    entry.slot_mask = message_slots.to_ulong();
    entry.has_last_fragment = true;
    // Like a later datagram, the last fragment follows all other fragments on its path.
    record_path_progress(sequence + 1, hints);
  }
  update_head(now);
  return fits ? std::nullopt : std::optional{DropReason::buffer_full};
}

void ReorderBuffer::expect_datagrams(TimePoint now, SequenceNumber end, TimePoint latest_deadline) {
  if (end > next_sequence_) {
    limit_wait(now, end, latest_deadline);
    update_head(now);
  }
}

void ReorderBuffer::skip_lost(TimePoint now,
                              absl::FunctionRef<bool(const MissingDatagram&)> is_lost) {
  std::size_t count = 0;
  for (Duration send_time = passed_send_time_; count < entries_.size(); ++count) {
    const Entry& entry = entries_[count];
    if (entry.has_arrived) {
      send_time = entry.get_send_time(send_time);
    } else if (const auto missing = entry.describe_missing(send_time);
               !missing || !is_lost(*missing)) {
      break;
    }
  }
  expect_datagrams(now, next_sequence_ + count, now);
}

[[gnu::flatten]] std::optional<BufferedDatagram> ReorderBuffer::pop_datagram(TimePoint now) {
  while (is_readable_) {
    BufferedDatagram datagram;
    if (entries_.empty()) {
      next_sequence_ = overflow_end_;
    } else {
      passed_send_time_ = entries_.front().get_send_time(passed_send_time_);
      datagram = entries_.pop_front().datagram;
      ++next_sequence_;
    }
    if (datagram.payload && now <= datagram.deadline) {
      stream_.add_delivery(now);
      update_head(now);
      return datagram;
    }
    expired_count_ += datagram.payload ? 1 : 0;
    update_head(now);
  }
  return std::nullopt;
}

TimePoint ReorderBuffer::find_earliest_deadline() const {
  TimePoint deadline = kNever;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (const BufferedDatagram& datagram = entries_[index].datagram; datagram.payload) {
      deadline = std::min(deadline, datagram.deadline);
    }
  }
  return deadline;
}

void ReorderBuffer::discard_all() {
  next_sequence_ = std::max(next_sequence_ + entries_.size(), overflow_end_);
  entries_ = {};
  is_readable_ = false;
}

bool ReorderBuffer::limit_wait(TimePoint now, SequenceNumber end, TimePoint release_time) {
  std::size_t count = end - next_sequence_;
  const bool fits = count <= kCapacity;
  if (!fits) {
    overflow_end_ = std::max(overflow_end_, end);
    count = entries_.size();
    release_time = now;
  }
  while (entries_.size() < count) {
    entries_.push_back({});
  }
  for (; count > 0 && entries_[count - 1].release_time > release_time; --count) {
    entries_[count - 1].release_time = release_time;
  }
  return fits;
}

void ReorderBuffer::record_path_progress(SequenceNumber end, const PathHints& hints) {
  PathProgress& path = paths_[hints.slot];
  path = {std::max(path.greatest_sequence, end), hints.reorder_tolerance};
}

void ReorderBuffer::record_hints(SequenceNumber sequence, const PathHints& hints) {
  if (!policy_.uses_path_hints) {
    return;
  }
  record_path_progress(sequence, hints);
  const std::size_t index = sequence - next_sequence_;
  for (std::size_t step = 0; step < std::min(index, hints.predecessor_slots.size()); ++step) {
    if (Entry& entry = entries_[index - step - 1]; !entry.has_last_fragment) {
      entry.slot_mask = 1U << hints.predecessor_slots[step];
    }
  }
  for (std::size_t count = index;
       count > 0 && entries_[count - 1].latest_send_time > hints.send_time; --count) {
    entries_[count - 1].latest_send_time = hints.send_time;
  }
}

void ReorderBuffer::update_head(TimePoint now) {
  if (entries_.empty()) {
    is_readable_ = next_sequence_ < overflow_end_;
    return;
  }
  Entry& head = entries_.front();
  head.release_time = std::min(head.release_time, stream_.get_release_time(next_sequence_));
  if (!head.has_arrived && head.slot_mask != 0) {
    TimePoint loss_time = now;
    for (unsigned mask = head.slot_mask; mask != 0; mask &= mask - 1) {
      const PathProgress& path = paths_[std::countr_zero(mask)];
      loss_time =
          std::max(loss_time,
                   path.greatest_sequence > next_sequence_ ? now + path.reorder_tolerance : kNever);
    }
    head.release_time = std::min(head.release_time, loss_time);
  }
  is_readable_ = head.has_arrived || head.release_time <= now;
}

}  // namespace mpdgram::reorder
