#pragma once

#include <cstdint>
#include <vector>

#include "lab/checker/outages.h"
#include "lab/scenario/timeline.h"

namespace mpdgram::checker {

/// Which part of the on-time guarantee covers a datagram.
enum class PromisePhase : std::uint8_t {
  none,
  steady,
  failover,  ///< The first 500 ms after another path died.
};

/// When one robot meets the conditions of the on-time guarantee. That follows from the scenario
/// alone, so nothing that the transport does can exempt a miss. The conditions are narrower here:
/// - Payloads have at most 1,316 bytes, and the 100 ms of round trip include the worst case of
///   every modem mechanism.
/// - The path carries 1.25 times the mean load plus 200 kbit/s, and the largest batches of all
///   flows within 30 ms.
/// - It has no trace, bulk flow, reduced MTU or NAT timeout under 30 s, and no lower priority than
///   a path that works badly.
/// - No gateway has been killed, paused, drained or limited in the last 5 s.
///
/// The first 500 ms after another path dies in both directions count as `failover`, with the
/// `resilient` profile. Those after any other fault are not covered.
class PromiseWindows {
 public:
  PromiseWindows(const scenario::Scenario& scenario, const emulation::NetworkConfig& network,
                 std::uint32_t robot, RobotLinks links, history::TrueTime traffic_start);

  [[nodiscard]] PromisePhase get_phase(history::TrueTime offer_time) const;
  /// Returns the longest part of `span` for which one path met the conditions while all processes
  /// ran. `span` must be finite.
  [[nodiscard]] Duration measure_healthy_time(TimeSpan span) const;

 private:
  void add_link_changes(const emulation::LinkConfig& link, std::span<const TimeSpan> good_spans);
  void add_process_faults(const scenario::Scenario& scenario, std::uint32_t robot);
  /// Exempts the datagrams in flight at `time`, and those offered for `duration` after it.
  void add_transient(Duration time, Duration duration);

  history::TrueTime traffic_start_;
  Duration deadline_;
  bool is_traffic_covered_;
  emulation::Schedule<scenario::RobotSettings> settings_;
  std::vector<TimeSpan> good_paths_;
  std::vector<TimeSpan> process_faults_;
  std::vector<TimeSpan> transients_;
  std::vector<TimeSpan> failovers_;
};

}  // namespace mpdgram::checker
