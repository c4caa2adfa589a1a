#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/channel_set.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Identifies a sequence of connections that keeps the order of each substream.
enum class RouteId : std::uint64_t {};

/// Returns true if `batch` takes several packets.
[[nodiscard]] inline bool is_long_batch(Batch batch) {
  return batch.size() > 1 || (!batch.empty() && batch.front().size() > kMaxPayloadSize);
}

/// The endpoint's limit includes room for a relay header, which no application may use.
[[nodiscard]] inline bool is_too_large(Batch batch) {
  return std::ranges::any_of(batch, [](Payload bytes) { return bytes.size() > kMaxMessageSize; });
}

/// A source repeats a final progress for longer than a connection can be silent.
inline constexpr Duration kProgressRetention = std::chrono::seconds{10};

/// A robot and an observer count the commands of this many leases, which is more than a gateway
/// permits in the time for which an operator repeats a closure.
inline constexpr std::size_t kMaxLeaseCount = 512;

/// Calls `visit` with the entries of `map` in a cycle from the key `cursor`, each at most once and
/// until it returns false. `cursor` then follows the last one.
template <typename Map>
void visit_in_turn(Map& map, typename Map::key_type& cursor, const auto& visit) {
  auto entry = map.lower_bound(cursor);
  for (std::size_t count = 0; count < map.size(); ++count, ++entry) {
    entry = entry == map.end() ? map.begin() : entry;
    cursor = entry->first + 1;
    if (!visit(entry->first, entry->second)) {
      return;
    }
  }
}

/// Numbers the datagrams of one stream at its source. Each (channel, subchannel) is a substream
/// with its own indices, which continue across connections.
class StreamSender {
 public:
  /// Returns the headers of the next batch with `options`, which has `count` datagrams.
  [[nodiscard]] std::vector<StreamHeader> make_headers(TimePoint now, RouteId route,
                                                       const SendOptions& options,
                                                       std::size_t count) const;
  /// Notes that `route` has accepted that batch.
  void record_batch(TimePoint now, RouteId route, const SendOptions& options, std::size_t count);
  /// States that no receiver should wait for the datagrams so far that did not take `route`.
  void abandon_other_routes(RouteId route);

  /// Sets the channels that the holder of a robot's lease reads, or nothing without a holder.
  void set_holder_channels(const std::optional<ChannelSet>& channels);
  [[nodiscard]] bool is_read_by_holder(ChannelId channel) const {
    return holder_channels_ && (*holder_channels_)[channel];
  }

  /// Returns the progress of all substreams. If they are too many, the active ones take turns, and
  /// with `is_final` all do.
  [[nodiscard]] std::vector<SubstreamProgress> collect_progress(TimePoint now,
                                                                bool is_final = false);

 private:
  struct Substream {
    /// Returns StreamHeader::awaited_end for a datagram that takes `next_route` at `now`.
    [[nodiscard]] std::uint64_t get_awaited_end(TimePoint now, RouteId next_route) const;
    void expire_batches(TimePoint now);

    std::uint64_t next_index = 0;
    RouteId route{};                              ///< Of the latest batch.
    TimePoint route_deadline = TimePoint::min();  ///< The latest one that a receiver may wait for.
    std::uint64_t route_start = 0;                ///< The first index on `route`.
    TimePoint awaited_deadline = TimePoint::min();  ///< The latest one before `route_start`.
    TimePoint latest_deadline = TimePoint::min();
    /// The values of `latest_deadline` and `next_index` after each unexpired batch.
    std::deque<std::pair<TimePoint, std::uint64_t>> batch_ends;
    std::uint64_t expired_end = 0;
    std::uint64_t holder_start = 0;  ///< See SubstreamProgress.
  };

  std::map<SubstreamId, Substream> substreams_;
  SubstreamId progress_cursor_ = 0;  ///< Where the next collect_progress starts.
  std::optional<ChannelSet> holder_channels_;
};

}  // namespace mpdgram::takeover
