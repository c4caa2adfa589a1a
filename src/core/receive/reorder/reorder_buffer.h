#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <span>

#include <absl/functional/function_ref.h>

#include "base/duration_math.h"
#include "base/path_slot.h"
#include "base/payload_pool.h"
#include "base/ring_queue.h"
#include "core/receive/reorder/policy.h"
#include "mpdgram/statistics.h"

namespace mpdgram::reorder {

struct BufferedDatagram {
  PayloadPool::Handle payload;
  TimePoint deadline;
  Duration lifetime{};
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  bool starts_batch = true;
  bool ends_batch = true;
  bool has_relay_header = false;
};

/// The paths that a datagram and its predecessors took.
struct PathHints {
  PathSlot slot = 0;
  /// How long after this datagram an earlier one may still arrive on `slot`.
  Duration reorder_tolerance{};
  std::span<const PathSlot> predecessor_slots;  ///< Latest first.
  Duration send_time = Duration::max();         ///< On the sender's clock, since its epoch.
};

/// What its neighbours have revealed about a missing datagram.
struct MissingDatagram {
  std::bitset<kMaxSubflows> slots;  ///< The paths that it took, or none if they are unknown.
  /// The PathHints::send_time of a predecessor and of a successor.
  Duration earliest_send_time{};
  Duration latest_send_time{};
  TimePoint release_time;  ///< When the buffer gives up on it without further evidence.
};

/// Restores the order of one connection's datagrams, and decides when a missing one becomes a gap.
class ReorderBuffer {
 public:
  /// The most sequence numbers that the buffer spans, which bounds its memory.
  static constexpr std::size_t kCapacity = 8192;

  explicit ReorderBuffer(Policy policy) : policy_(policy) {}

  /// Stores `datagram`, or returns why it was dropped.
  std::optional<DropReason> insert_datagram(TimePoint now, SequenceNumber sequence,
                                            BufferedDatagram&& datagram, const PathHints& hints);
  /// Likewise for a message, whose last fragment has supplied the hints.
  std::optional<DropReason> insert_message(TimePoint now, SequenceNumber sequence,
                                           BufferedDatagram&& datagram) {
    return store_datagram(now, sequence, std::move(datagram), nullptr);
  }
  /// Notes a packet without a sequence number that was sent after every datagram before `end`.
  void record_progress(TimePoint now, SequenceNumber end, const PathHints& hints);
  /// Notes the last fragment of the message `sequence`, which stays missing until insert_message,
  /// or returns why the fragment is useless. `message_slots` are the paths of all its fragments.
  std::optional<DropReason> record_last_fragment(TimePoint now, SequenceNumber sequence,
                                                 TimePoint deadline, const PathHints& hints,
                                                 std::bitset<kMaxSubflows> message_slots);
  /// Notes that every datagram before `end` was sent, with no deadline after `latest_deadline`.
  void expect_datagrams(TimePoint now, SequenceNumber end, TimePoint latest_deadline);
  /// Gives up on the next missing datagrams for as long as `is_lost` returns true.
  void skip_lost(TimePoint now, absl::FunctionRef<bool(const MissingDatagram&)> is_lost);
  void prefetch_state() const { entries_.prefetch_back(); }
  void handle_timeout(TimePoint now) { update_head(now); }

  /// Returns the next datagram that is on time at `now`. Its sequence number is
  /// get_next_sequence() - 1, and the other numbers that this call passed are gaps.
  std::optional<BufferedDatagram> pop_datagram(TimePoint now);
  /// Passes every known sequence number.
  void discard_all();

  [[nodiscard]] SequenceNumber get_next_sequence() const { return next_sequence_; }
  /// Returns the number that follows the last stored or missing datagram.
  [[nodiscard]] SequenceNumber get_end_sequence() const { return next_sequence_ + entries_.size(); }
  /// Returns true if pop_datagram would pass a sequence number.
  [[nodiscard]] bool is_readable() const { return is_readable_; }
  /// Returns true if the next datagram is known to be missing, and is not yet given up.
  [[nodiscard]] bool is_waiting() const { return !is_readable_ && !entries_.empty(); }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return is_waiting() ? entries_.front().release_time : kNever;
  }
  /// Returns the datagram for which a successor waits, if any.
  [[nodiscard]] std::optional<MissingDatagram> find_awaited() const {
    return is_waiting() ? entries_.front().describe_missing(passed_send_time_) : std::nullopt;
  }
  /// Returns the earliest deadline of a stored datagram, or kNever. Takes linear time.
  [[nodiscard]] TimePoint find_earliest_deadline() const;
  /// Returns how many datagrams were stored on time and had expired when they were popped.
  [[nodiscard]] std::uint64_t get_expired_count() const { return expired_count_; }

 private:
  struct Entry {
    [[nodiscard]] Duration get_send_time(Duration fallback) const {
      return has_arrived && latest_send_time != Duration::max() ? latest_send_time : fallback;
    }
    [[nodiscard]] std::optional<MissingDatagram> describe_missing(
        Duration earliest_send_time) const {
      return latest_send_time == Duration::max()
                 ? std::nullopt
                 : std::optional{MissingDatagram{slot_mask, earliest_send_time, latest_send_time,
                                                 release_time}};
    }

    BufferedDatagram datagram;  ///< Has no payload while the datagram is missing.
    /// When the wait for this entry ends. Never earlier than that of the entry before it.
    TimePoint release_time = kNever;
    Duration latest_send_time = Duration::max();  ///< Its own, or that of a successor.
    /// If not 0, the datagram is lost once a later one has arrived on the path of each set bit.
    std::uint8_t slot_mask = 0;
    bool has_last_fragment = false;
    bool has_arrived = false;
  };

  struct PathProgress {
    SequenceNumber greatest_sequence = 0;
    Duration reorder_tolerance{};
  };

  std::optional<DropReason> store_datagram(TimePoint now, SequenceNumber sequence,
                                           BufferedDatagram&& datagram, const PathHints* hints);
  /// Ends the wait for every datagram before `end` by `release_time`. Returns false, after giving
  /// up on all of them, if they exceed the capacity.
  bool limit_wait(TimePoint now, SequenceNumber end, TimePoint release_time);
  void record_path_progress(SequenceNumber end, const PathHints& hints);
  void record_hints(SequenceNumber sequence, const PathHints& hints);
  void update_head(TimePoint now);

  Policy policy_;
  SequenceNumber next_sequence_ = 0;
  /// After an overflow, the sequence number to continue from once `entries_` is empty.
  SequenceNumber overflow_end_ = 0;
  RingQueue<Entry> entries_;  ///< Starts at `next_sequence_`.
  /// Of the latest datagram before `next_sequence_` that has arrived.
  Duration passed_send_time_ = kDistantPast.time_since_epoch();
  StreamMeter stream_;
  bool is_readable_ = false;
  std::uint64_t expired_count_ = 0;
  std::array<PathProgress, kMaxSubflows> paths_{};
};

}  // namespace mpdgram::reorder
