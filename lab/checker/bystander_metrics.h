#pragma once

#include <array>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "lab/checker/robot_history.h"
#include "lab/checker/takeover_history.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::checker {

/// What the faults of some gateways cost the bystanders: the robots that are connected to a gateway
/// without any event when the first event of a gateway begins.
class BystanderMetrics {
 public:
  /// `scenario` must outlive the object.
  explicit BystanderMetrics(const scenario::Scenario& scenario);

  void add_robot(const RobotHistory& history, history::TrueTime traffic_start);
  void add_robot(const TakeoverHistory& history, history::TrueTime traffic_start);
  void merge_with(const BystanderMetrics& other_metrics);
  [[nodiscard]] bool empty() const { return robot_count_ == 0; }
  /// Returns the report's `bystanders`.
  [[nodiscard]] nlohmann::ordered_json describe() const;

 private:
  enum Category : std::uint8_t { control, takeovers, other, category_count };
  struct Counts {
    std::uint64_t offered = 0;
    std::uint64_t delivered = 0;
  };

  [[nodiscard]] bool has_event(std::uint32_t gateway) const;
  /// `offer_time` counts from the start of the traffic.
  void add_datagram(std::uint32_t flow, Duration offer_time, bool is_delivered);

  const scenario::Scenario* scenario_;
  std::optional<Duration> fault_time_;
  std::size_t robot_count_ = 0;
  /// From `fault_time_` on, in intervals of 100 ms.
  std::array<std::vector<Counts>, category_count> timelines_;
};

}  // namespace mpdgram::checker
