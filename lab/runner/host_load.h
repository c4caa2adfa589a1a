#pragma once

#include <cstdint>
#include <istream>

#include <nlohmann/json_fwd.hpp>

#include "lab/history/record.h"

namespace mpdgram::runner {

/// A timer that expires this much too late is a stall.
inline constexpr Duration kMinStall = std::chrono::milliseconds{20};
/// A stall of this length means that the whole host was paused.
inline constexpr Duration kMinHostPause = std::chrono::milliseconds{300};

/// The time of all processors of a machine, in clock ticks.
struct ProcessorTicks {
  std::int64_t busy = 0;
  std::int64_t idle = 0;
  std::int64_t steal = 0;  ///< A virtual processor was runnable, and the hypervisor ran another.
};

/// `statistics` has the format of /proc/stat.
[[nodiscard]] ProcessorTicks parse_processor_ticks(std::istream& statistics);

/// How much processor time a host got during some interval of the traffic.
struct HostLoad {
  Duration duration{};
  std::uint64_t stall_count = 0;
  /// A pause adds only kMinHostPause, so that one injected fault does not count as starvation.
  Duration stall_time{};
  Duration longest_stall{};
  ProcessorTicks ticks;

  void add_timer_lateness(Duration lateness);
  void merge_with(const HostLoad& other);

  [[nodiscard]] double get_stall_ratio() const;
  /// Returns the share of all processor time that the machine used.
  [[nodiscard]] double get_busy_ratio() const;
  /// Returns the share of the processor time that the machine requested and did not get.
  [[nodiscard]] double get_steal_ratio() const;
  [[nodiscard]] bool is_starved() const;
};

void to_json(nlohmann::json& json, const HostLoad& load);
void from_json(const nlohmann::json& json, HostLoad& load);

/// Measures consecutive intervals of this host's load.
class HostLoadMeter {
 public:
  explicit HostLoadMeter(history::TrueTime now);

  void add_timer_lateness(Duration lateness) { load_.add_timer_lateness(lateness); }
  [[nodiscard]] history::TrueTime get_interval_start() const { return interval_start_; }
  /// Returns the load of the interval that ends at `now`, and starts the next one.
  [[nodiscard]] HostLoad finish_interval(history::TrueTime now);

 private:
  history::TrueTime interval_start_;
  ProcessorTicks start_ticks_;
  HostLoad load_;
};

}  // namespace mpdgram::runner
