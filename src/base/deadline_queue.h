#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "base/ring_queue.h"
#include "mpdgram/datagram.h"

namespace mpdgram {

/// Returns a value that is equal for batches to `peer` that must keep their order.
[[nodiscard]] constexpr std::uint64_t make_channel_key(const SendOptions& options,
                                                       PeerId peer = {}) {
  return static_cast<std::uint64_t>(peer) << 32U | std::uint64_t{options.channel} << 16U |
         options.subchannel;
}

/// Waiting batches in order of arrival, which may leave by priority or by deadline without
/// reordering any channel.
///
/// A batch passes its priority and its deadline on to the batches before it on its channel, if
/// theirs are lower or later. So the first batch that has at least a given priority, or is due by a
/// given time, is always the oldest of its channel.
template <typename Value>
class DeadlineQueue {
 public:
  struct Entry {
    Value value;
    /// Entries with the same `channel` keep their order. See make_channel_key.
    std::uint64_t channel = 0;
    Priority priority = Priority::normal;
    /// When the batch must leave the queue.
    TimePoint deadline = kNever;
    /// In any unit, such as packets or bytes.
    std::size_t size = 1;
  };

  void push_back(Entry entry) {
    for (std::size_t index = entries_.size(); index-- > 0;) {
      Entry& earlier = entries_[index];
      if (earlier.channel != entry.channel) {
        continue;
      }
      if (earlier.priority <= entry.priority && earlier.deadline <= entry.deadline) {
        break;
      }
      earlier.priority = std::min(earlier.priority, entry.priority);
      earlier.deadline = std::min(earlier.deadline, entry.deadline);
    }
    total_size_ += entry.size;
    entries_.push_back(std::move(entry));
  }

  /// Returns the index of the oldest entry that satisfies `predicate`.
  template <typename Predicate>
  [[nodiscard]] std::optional<std::size_t> find_first(Predicate predicate) const {
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      if (predicate(entries_[index])) {
        return index;
      }
    }
    return std::nullopt;
  }

  /// Removes the entry at `index`.
  Value extract(std::size_t index) {
    total_size_ -= entries_[index].size;
    return entries_.extract(index).value;
  }

  /// Removes the oldest batch with a deadline up to `horizon`, or the oldest of all while the total
  /// size exceeds `capacity`.
  [[nodiscard]] std::optional<Value> pop_due(
      TimePoint horizon, std::size_t capacity = std::numeric_limits<std::size_t>::max()) {
    const auto index = find_first(
        [&](const Entry& entry) { return total_size_ > capacity || entry.deadline <= horizon; });
    return index ? std::optional{extract(*index)} : std::nullopt;
  }

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::size_t get_total_size() const { return total_size_; }
  /// Index 0 is the oldest entry.
  [[nodiscard]] const Entry& operator[](std::size_t index) const { return entries_[index]; }
  [[nodiscard]] Value& get_value(std::size_t index) { return entries_[index].value; }
  void prefetch_back() const { entries_.prefetch_back(); }

  /// Returns kNever if the queue is empty.
  [[nodiscard]] TimePoint get_earliest_deadline() const {
    TimePoint deadline = kNever;
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      deadline = std::min(deadline, entries_[index].deadline);
    }
    return deadline;
  }

 private:
  RingQueue<Entry> entries_;
  std::size_t total_size_ = 0;
};

}  // namespace mpdgram
