#pragma once

#include <array>
#include <memory>
#include <tuple>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>
#include <boost/intrusive/set.hpp>

#include "base/rate_meter.h"
#include "core/path/endpoint_context.h"
#include "core/send/channel_queue.h"

namespace mpdgram::send {

inline constexpr Duration kMaxShortLifetime = 2 * kDefaultLifetime;

/// The least time that any of the batches of the last second had left.
struct ShortestLifetime {
  /// The batch counts for `extension` longer than others.
  void add_batch(TimePoint now, Duration batch_time, Duration batch_relay_delay = 0s,
                 Duration extension = 0s) {
    if (now - time >= 1s) {
      *this = {now < expiry ? next_remaining_time : Duration::max(), batch_relay_delay, now,
               expiry};
    }
    if (batch_time <= remaining_time) {
      *this = {batch_time, batch_relay_delay, now + extension, expiry};
    } else if (now - time >= 500ms) {
      next_remaining_time = std::min(next_remaining_time, batch_time);
    }
    expiry = std::max(expiry, now + extension + 1s);
  }

  Duration remaining_time{};
  Duration relay_delay{};  ///< The part of it that a second leg needs.
  TimePoint time = kDistantPast;
  TimePoint expiry = kDistantPast;  ///< Follows the latest of all such batches.
  /// The least of the latest half second, which replaces `remaining_time` when that is too old.
  Duration next_remaining_time = Duration::max();
};

/// The admitted batches that are not wholly transmitted.
///
/// They leave by priority, and within a priority by sort time, so that a long message delays no
/// datagram with a shorter lifetime. There are two exceptions. A batch never passes an earlier one
/// of its channel, which inherits its priority instead. And no datagram comes between the first and
/// the last of another batch of the same priority, except for a lease message, which no application
/// receives.
///
/// The time of an operation is logarithmic in the number of channels with batches, and does not
/// depend on their length.
class SendQueue {
 public:
  using NextChannels = boost::container::static_vector<ChannelQueue*, kPriorityCount>;

  void push_batch(TimePoint now, const QueuedBatch& batch, Batch payloads,
                  const SendOptions& options, path::EndpointContext& endpoint);
  /// Returns the channels whose oldest batches may transmit next, at most one batch of each
  /// priority, the most urgent first. They are valid until the queue changes.
  [[nodiscard]] NextChannels list_next_channels();
  /// Returns the channel with the earliest preemption time. The queue must not be empty.
  [[nodiscard]] ChannelQueue& get_next_preempted_channel() { return *by_preemption_time_.begin(); }
  /// Returns null if no batch waits on the channel of `options`.
  [[nodiscard]] ChannelQueue* find_channel(const SendOptions& options) const;
  /// Returns the channel that has transmitted a part of a batch with `priority`, or null.
  [[nodiscard]] ChannelQueue* find_started_channel(Priority priority) {
    return get_level(priority).started_channel;
  }
  /// Notes the transmission of `size` bytes of the remaining payload, which are not all of them.
  void advance_offset(ChannelQueue& channel, std::size_t size);
  /// Removes the next datagram of `channel`, and with its last datagram the batch.
  PayloadPool::Handle pop_payload(ChannelQueue& channel);

  [[nodiscard]] bool empty() const { return datagram_count_ == 0; }
  /// Returns true if the oldest or the newest batch of a channel satisfies `predicate`.
  [[nodiscard]] bool has_batch(const auto& predicate) const {
    return std::ranges::any_of(channels_, [&](const auto& entry) {
      return !entry.second->empty() && (predicate(entry.second->get_oldest_batch()) ||
                                        predicate(entry.second->get_newest_batch()));
    });
  }
  /// Returns true if the queue has too many datagrams to take a batch behind `bytes_ahead`.
  [[nodiscard]] bool is_full(std::size_t bytes_ahead) const;
  /// Returns the UDP payload bytes of the queued packets that have `priority` or a higher one.
  [[nodiscard]] std::size_t get_bytes(Priority priority) const;
  /// Returns those of them that would precede a new batch with `options` and `sort_time`.
  [[nodiscard]] std::size_t get_bytes_ahead(const SendOptions& options, TimePoint sort_time) const;
  /// Returns how many bytes with shorter lifetimes are expected to arrive and to pass a new batch
  /// of `batch_bytes` with `options`, which waits behind `bytes_ahead`, before its deadline.
  [[nodiscard]] std::size_t estimate_passing_bytes(TimePoint now, const SendOptions& options,
                                                   std::size_t batch_bytes,
                                                   std::size_t bytes_ahead = 0) const;
  /// Returns the bytes per second that were recently admitted with at most kMaxShortLifetime.
  [[nodiscard]] double get_short_lifetime_rate(TimePoint now) const;
  /// Returns about the size of the largest recent batch among those.
  [[nodiscard]] std::size_t get_short_batch_bytes() const { return short_batch_bytes_; }
  /// Updates the ShortestLifetime as a batch with `remaining_time` would, if that is short.
  void expect_lifetime(TimePoint now, Duration remaining_time, Duration relay_delay,
                       Duration extension = 0s);
  /// Describes the traffic that may have to follow a batch through a link's queue.
  [[nodiscard]] const ShortestLifetime& get_shortest_lifetime() const { return shortest_lifetime_; }

  /// Prefetches the storage that the next batch takes if the queue is empty.
  void prefetch_state() const {
    if (!free_entries_.empty()) {
      free_entries_.back()->prefetch_back();
    }
  }

 private:
  static constexpr Duration kRateTime = std::chrono::seconds{1};

  using Hook = boost::intrusive::set_member_hook<>;
  /// A channel, with its keys in the two indexes.
  struct Entry : ChannelQueue {
    std::uint64_t key = 0;
    std::tuple<Priority, TimePoint, SendId> rank;
    TimePoint preemption_time;
    Hook rank_hook;
    Hook preemption_hook;
  };
  template <auto Key>
  struct Less {
    bool operator()(const Entry& left, const Entry& right) const { return left.*Key < right.*Key; }
  };
  template <auto Key, Hook Entry::*Member>
  using Index =
      boost::intrusive::multiset<Entry, boost::intrusive::member_hook<Entry, Hook, Member>,
                                 boost::intrusive::compare<Less<Key>>>;

  /// The batches of one priority.
  struct Level {
    /// The channels whose oldest batch is among them, and the one that has sent a part of it.
    Index<&Entry::rank, &Entry::rank_hook> channels;
    Entry* started_channel = nullptr;
    std::size_t bytes = 0;
    /// By effective sort time, which is rounded so that the number of elements is bounded.
    boost::container::flat_map<TimePoint, std::size_t> bytes_by_time;
    /// The admitted bytes per second, by lifetime class.
    std::array<RateMeter, 4> rates{RateMeter{kRateTime}, RateMeter{kRateTime}, RateMeter{kRateTime},
                                   RateMeter{kRateTime}};
  };

  [[nodiscard]] Level& get_level(Priority priority) {
    return levels_[static_cast<std::size_t>(priority)];
  }
  /// Returns the channel of `level` whose oldest batch may transmit next.
  [[nodiscard]] ChannelQueue* select_channel(Level& level) const;
  void index_channel(Entry& channel);
  void unindex_channel(Entry& channel);
  void subtract_bytes(QueuedBatch& batch, std::size_t byte_count);

  ShortestLifetime shortest_lifetime_;
  std::size_t short_batch_bytes_ = 0;
  std::size_t datagram_count_ = 0;
  /// The channels with batches, and a few others that keep their storage.
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<Entry>> channels_;
  boost::container::static_vector<std::unique_ptr<Entry>, 16> free_entries_;
  std::array<Level, kPriorityCount> levels_;
  Index<&Entry::preemption_time, &Entry::preemption_hook> by_preemption_time_;
};

}  // namespace mpdgram::send
