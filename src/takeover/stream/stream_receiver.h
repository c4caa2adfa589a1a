#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <span>

#include "takeover/control_message.h"
#include "takeover/host.h"

namespace mpdgram::takeover {

/// A held datagram is released this long before its deadline, so that it can be read in time.
inline constexpr Duration kReadMargin = std::chrono::milliseconds{10};

/// Restores the order of each substream of one stream, from what any number of gateways relay, and
/// derives its gaps.
///
/// A route keeps the order of a substream, so a later datagram proves a loss on its own route. It
/// waits only for the predecessors that StreamHeader::awaited_end names, and never until it is
/// late. A batch is delivered at once when its end has arrived, so that no other datagram comes
/// inside it. If its first part can wait no longer, the long lifetimes wait for its rest.
class StreamReceiver {
 public:
  /// Of the `count` datagrams, `miss_count` were sent after SubstreamProgress::holder_start.
  using GapHandler = std::function<void(std::uint64_t count, std::uint64_t miss_count)>;

  /// Neither handler may call this object. A Delivery has the application's channel and flags.
  StreamReceiver(std::function<void(const Delivery&)> handle_delivery, GapHandler handle_gap)
      : handle_delivery_(std::move(handle_delivery)), handle_gap_(std::move(handle_gap)) {}

  /// Keeps the deliveries of this object and of `other` out of each other's batches.
  void share_output(const StreamReceiver& other) { outputs_ = other.outputs_; }
  /// `delivery` has the application's payload. Ignores an index that was delivered or is in a gap.
  void insert_datagram(TimePoint now, const StreamHeader& header, Delivery delivery);
  /// Makes gaps of the missing datagrams of `expected_channels` that have expired. A channel's gaps
  /// start after the first `progress` that expects it, or with an earlier arrival. With
  /// `is_holder`, they start no later than SubstreamProgress::holder_start.
  void handle_progress(TimePoint now, std::span<const SubstreamProgress> progress,
                       const ChannelSet& expected_channels = ~ChannelSet{}, bool is_holder = false);
  /// Ends the gaps of `channels`, which nobody reads, until they start again as a new channel's do.
  void unsubscribe_channels(const ChannelSet& channels);
  /// Ends the waits of the datagrams that are due by `horizon`, and of their predecessors.
  void release_datagrams(TimePoint now, TimePoint horizon);
  /// Must be called at get_next_timeout.
  void handle_timeout(TimePoint now) { release_datagrams(now, now); }
  /// Ends the waits of all held datagrams.
  void flush_datagrams(TimePoint now) { release_datagrams(now, kNever); }
  /// Ends the held datagrams' waits for other routes, which must deliver nothing more. A batch
  /// still waits for its own end.
  void abandon_other_routes(TimePoint now);
  /// Makes a gap of the held datagrams, and starts another stream. The gaps of `expected_channels`
  /// start at index 0, as all do at first.
  void reset_stream(const ChannelSet& expected_channels);

  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  /// Returns how many datagrams were delivered or are in gaps.
  [[nodiscard]] std::uint64_t get_settled_count() const { return settled_count_; }
  [[nodiscard]] std::uint64_t get_gap_count() const { return gap_count_; }

 private:
  struct HeldDatagram : HeldDelivery {
    std::uint64_t awaited_end = 0;
  };
  struct Substream {
    /// Returns the index after the oldest batch if none of it can still arrive, and otherwise 0.
    [[nodiscard]] std::uint64_t find_batch_end() const;

    std::uint64_t gap_start = 0;      ///< Missing datagrams with lower indices are in no gap.
    std::uint64_t min_gap_start = 0;  ///< The `next_index` when the channel was last unread.
    std::uint64_t miss_start = 0;     ///< Gaps with lower indices are no misses.
    std::uint64_t next_index = 0;
    std::uint64_t lost_end = 0;  ///< No missing datagram with a lower index can arrive.
    std::map<std::uint64_t, HeldDatagram> held;  ///< By index.
    bool is_inside_batch = false;                ///< The latest delivery has not ended its batch.
  };

  /// The latest delivery of one priority.
  struct Output {
    const Substream* substream = nullptr;
    TimePoint batch_deadline = TimePoint::min();  ///< Set if the rest of its batch is overdue.
  };

  [[nodiscard]] Substream& get_substream(SubstreamId id);
  /// Returns until when `delivery` waits for the rest of another substream's batch.
  [[nodiscard]] TimePoint get_wait_end(const Substream& substream, const Delivery& delivery) const;
  /// Settles all indices below `end`, and then the batches that need not wait.
  void advance_substream(TimePoint now, Substream& substream, std::uint64_t end);
  void deliver_datagram(TimePoint now, Substream& substream, const Delivery& delivery);
  void skip_to(Substream& substream, std::uint64_t index);
  /// Also reports the datagrams from `gap_start` that were skipped without a gap.
  void lower_gap_start(Substream& substream, std::uint64_t gap_start);
  /// Reports the indices from `begin` to `end`, if there are any.
  void report_gap(const Substream& substream, std::uint64_t begin, std::uint64_t end);

  std::function<void(const Delivery&)> handle_delivery_;
  GapHandler handle_gap_;
  std::map<SubstreamId, Substream> substreams_;
  std::set<SubstreamId> waiting_substreams_;  ///< Includes all that hold a datagram.
  TimePoint next_timeout_ = kNever;           ///< No held datagram is due earlier.
  ChannelSet expected_channels_ = ~ChannelSet{};
  using Outputs = std::array<Output, kPriorityCount>;
  std::shared_ptr<Outputs> outputs_ = std::make_shared<Outputs>();
  std::uint64_t settled_count_ = 0;
  std::uint64_t gap_count_ = 0;
  std::size_t held_size_ = 0;  ///< In bytes.
};

}  // namespace mpdgram::takeover
