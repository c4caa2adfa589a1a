#pragma once

#include <deque>
#include <map>
#include <vector>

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

  /// Returns the progress of all substreams. If they are too many, the active ones take turns.
  [[nodiscard]] std::vector<SubstreamProgress> collect_progress(TimePoint now);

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
  };

  std::map<SubstreamId, Substream> substreams_;
  SubstreamId progress_cursor_ = 0;  ///< Where the next collect_progress starts.
};

}  // namespace mpdgram::takeover
