#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include <absl/functional/function_ref.h>

#include "mpdgram/clock.h"

namespace mpdgram::endpoint {

/// Totals that only the operating system knows.
struct HostCounters {
  Duration cpu_time{};  ///< Of the thread that drives the endpoint, so the application's too.
  std::uint64_t socket_drop_count = 0;
  double cpu_quota = 1;  ///< The share of a core that the thread's control group allows it.
};

/// The order in which an overloaded endpoint discards packets.
enum class Importance : std::uint8_t {
  ordinary,
  control,  ///< A datagram of high priority, or a packet without a datagram.
  driven,   ///< Any packet of a driven robot.
};

/// How well an endpoint kept up with its packets in one interval.
struct LoadSample {
  Duration length{};
  /// The sockets never became empty, or kept overflowing, so the throughput was the capacity.
  bool is_saturated = false;
  bool has_discards = false;
  Duration queue_delay{};  ///< Of the last packet that was read.
  Duration mean_queue_delay{};
  double demand_ratio = 1;  ///< The rate of arriving packets over that of processed ones.
  double utilization = 0;   ///< CPU time over the quota for `length`.
};

/// Measures an endpoint's load from its driver's reads, and tells the driver what to discard.
/// See journal/gateway-overload.md.
class LoadMonitor {
 public:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds{50};
  /// A queue that stays longer than this, and shrinks too slowly, loses its ordinary packets. Each
  /// higher Importance may wait half of this time longer.
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds{50};
  /// The timeouts of a connection allow for a shorter queue.
  static constexpr Duration kBacklogDelay = std::chrono::milliseconds{10};

  /// Call it for each packet that is read. Returns false if the packet must be discarded, because
  /// the endpoint would otherwise spend all its time on datagrams that have expired.
  /// `get_importance` is called only then.
  [[nodiscard]] bool admit_packet(TimePoint now, TimePoint arrival_time,
                                  absl::FunctionRef<Importance()> get_importance);
  /// Call it after each round of reading, which began at `start_time`. `has_backlog` is false if
  /// that emptied the sockets. `read_counters` is called at most once per kSampleInterval.
  void finish_read(TimePoint start_time, TimePoint now, bool has_backlog,
                   absl::FunctionRef<HostCounters()> read_counters);

  /// While peers are throttled, a long queue cannot shrink by itself, so its ordinary packets are
  /// discarded at once. That keeps it below the limit of the important ones.
  void set_throttling(bool is_throttling) { is_throttling_ = is_throttling; }

  /// Reports that many robots are arriving at once. A queue that grows then does not shrink before
  /// the peers have limits, so its ordinary packets are discarded early.
  void handle_surge(TimePoint now) { surge_end_time_ = now + kSurgeDuration; }

  /// Returns true if the latest read left packets in the sockets that may be kBacklogDelay old.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }
  /// Returns the start of the latest read that emptied the sockets, or kNever before the first.
  [[nodiscard]] TimePoint get_drain_time() const { return drain_time_; }
  /// Returns false if packets may wait for a long tick, as far as the core knows. See TickPolicy.
  [[nodiscard]] bool needs_prompt_reads() const { return needs_prompt_reads_; }
  void set_prompt_reads(bool is_needed) { needs_prompt_reads_ = is_needed; }
  /// Reports handshakes that need a thread without other endpoints.
  void handle_handshake_burst() { has_handshake_burst_ = true; }
  [[nodiscard]] bool take_handshake_burst() { return std::exchange(has_handshake_burst_, false); }
  /// Returns since when poll_sample has a result, or kNever.
  [[nodiscard]] TimePoint get_sample_time() const { return sample_ ? interval_.start : kNever; }
  [[nodiscard]] std::optional<LoadSample> poll_sample() { return std::exchange(sample_, {}); }

 private:
  static constexpr Duration kSurgeDuration = std::chrono::milliseconds{300};

  struct Interval {
    TimePoint start = kNever;
    Duration initial_queue_delay{};
    Duration total_queue_delay{};
    bool has_emptied = true;
    std::size_t packet_count = 0;
    std::size_t admitted_count = 0;
  };

  [[nodiscard]] bool should_discard(TimePoint now,
                                    absl::FunctionRef<Importance()> get_importance) const;
  void finish_interval(TimePoint now, absl::FunctionRef<HostCounters()> read_counters);

  Interval interval_;
  std::optional<LoadSample> sample_;
  std::optional<HostCounters> counters_;  ///< At the start of `interval_`, unless that was quiet.
  bool has_overflowed_ = false;
  std::size_t read_packet_count_ = 0;
  TimePoint drain_time_ = kNever;

  Duration queue_delay_{};
  /// While the queue is too long: when to check next that it has shrunk from `checked_delay_`.
  TimePoint check_time_ = kNever;
  Duration checked_delay_{};
  TimePoint surge_end_time_ = TimePoint::min();
  bool has_stalled_ = false;  ///< Whether the current queue has appeared at once.
  bool is_discarding_ = false;
  bool is_throttling_ = false;
  bool has_backlog_ = false;
  bool needs_prompt_reads_ = true;
  bool has_handshake_burst_ = false;
};

}  // namespace mpdgram::endpoint
