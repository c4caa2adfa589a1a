#include "lab/simulator/capacity_scenario.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "lab/simulator/scenario_writer.h"
#include "lab/simulator/search.h"

namespace mpdgram::simulator {
namespace {

/// The limits of the back-pressure guarantee.
constexpr double kMaxWastedRatio = 0.02;
constexpr double kMinGoodputRatio = 0.9;
/// Random loss alone breaks up to 13% of the largest frames. Goodput need not exceed this share of
/// what it leaves.
constexpr double kMaxIntactGoodputRatio = 0.94;

class CapacityScenarioWriter : ScenarioWriter {
 public:
  using ScenarioWriter::ScenarioWriter;

  GeneratedScenario write_scenario() {
    write_preamble({}, kWarmupSeconds);
    write_number("duration_s", 12);
    write_number("robots", 3);
    for (std::uint32_t path = 0, count = draw_count(1, 3); path < count; ++path) {
      write_path(path);
    }
    const double control_pps = draw_element({10, 20, 50});
    write_flow("control", "high", control_pps);
    write_number("size_bytes", 200);
    // A control packet has a quarter of the size of the others.
    const double capacity_pps = capacity_pps_ - (control_pps / 4);
    const std::string_view priority = draw_element({"normal", "low"});
    const double fitting_ratio = kind_ == Kind::large_batches
                                     ? write_large_batches(priority, capacity_pps)
                                     : write_frames(priority, capacity_pps);
    return {.text = get_text(), .fitting_ratio = fitting_ratio};
  }

 private:
  enum class Kind : std::uint8_t { overload, large_batches, policers };

  /// The time in which the sender may still be measuring the links and token buckets.
  static constexpr double kWarmupSeconds = 3;
  static constexpr double kPacketMegabits = 1300 * 8e-6;
  /// On all links together, a batch of the first duration certainly meets its deadline, and one of
  /// the second certainly misses it.
  static constexpr double kFittingBatchSeconds = 0.04;
  static constexpr double kOversizedBatchSeconds = 0.2;

  void write_path(std::uint32_t path) {
    begin_table("path");
    write_path_name("name", path);
    write_number("delay_ms", draw_count(8, 25));
    write_number("jitter_ms", draw_count(0, 5));
    const double loss_percent = draw_element({0.0, 0.1, 0.2});
    write_number("loss_percent", loss_percent);
    write_number("queue_ms", draw_magnitude(150, 1500));
    const double rate_mbps = draw_magnitude(1.5, 6);
    capacity_pps_ += rate_mbps / kPacketMegabits;
    lost_pps_ += rate_mbps / kPacketMegabits * loss_percent / 100;
    if (kind_ == Kind::policers) {
      write_number("policer_mbps", rate_mbps);
      write_number("policer_burst_bytes", draw_magnitude(30'000, 100'000));
    }
    write_number("rate_mbps", kind_ == Kind::policers ? draw_magnitude(12, 40) : rate_mbps);
  }

  void write_flow(std::string_view name, std::string_view priority, double rate_pps) {
    begin_table("traffic");
    write_string("name", name);
    write_string("priority", priority);
    write_number("rate_pps", rate_pps);
  }

  /// Writes frames that exceed the capacity together, although each one fits.
  double write_frames(std::string_view priority, double capacity_pps) {
    const double load = draw_magnitude(1.05, 2.5);
    write_flow("data", priority, load * capacity_pps);
    const double frame_size = draw_count(1, kFittingBatchSeconds * capacity_pps);
    write_number("burst", frame_size);
    const double intact_ratio = std::pow(1 - (lost_pps_ / capacity_pps_), frame_size);
    return std::min(intact_ratio * kMaxIntactGoodputRatio / kMinGoodputRatio, 1.0) / load;
  }

  /// Writes a light flow, and batches that either all fit or are all too large.
  double write_large_batches(std::string_view priority, double capacity_pps) {
    const double data_pps = draw_magnitude(0.05, 0.25) * capacity_pps;
    write_flow("data", priority, data_pps);
    const bool does_fit = draw_chance(0.4);
    const double batch_seconds =
        does_fit ? kFittingBatchSeconds : kOversizedBatchSeconds * draw_magnitude(1, 2);
    const double batch_size = std::round(batch_seconds * capacity_pps);
    write_flow("batch", priority, batch_size);
    write_number("burst", batch_size);
    return does_fit ? 1 : data_pps / (data_pps + batch_size);
  }

  Kind kind_ = draw_element({Kind::overload, Kind::large_batches, Kind::policers});
  double capacity_pps_ = 0;
  double lost_pps_ = 0;  ///< By random loss, at that rate.
};

}  // namespace

GeneratedScenario generate_capacity_scenario(std::uint64_t seed) {
  return CapacityScenarioWriter{seed}.write_scenario();
}

std::string check_capacity_use(const nlohmann::ordered_json& report, double fitting_ratio) {
  const std::uint64_t sent_count =
      report.at("offered").get<std::uint64_t>() - report.at("refused").get<std::uint64_t>();
  const std::uint64_t missed_count = sent_count - report.at("delivered").get<std::uint64_t>();
  if (static_cast<double>(missed_count) > kMaxWastedRatio * static_cast<double>(sent_count)) {
    return fmt::format("wasted capacity: {} of {} transmitted datagrams were not delivered",
                       missed_count, sent_count);
  }
  double offered_count = 0;
  double complete_count = 0;  // A frame with a missing datagram is no goodput.
  for (const auto& [name, flow] : report.at("traffic").items()) {
    if (name != "control") {
      offered_count += flow.at("offered").get<double>();
      complete_count +=
          flow.at("offered").get<double>() * flow.at("complete_burst_ratio").get<double>();
    }
  }
  if (complete_count < kMinGoodputRatio * fitting_ratio * offered_count) {
    return fmt::format(
        "unused capacity: {:.0f} datagrams were delivered in whole batches, and {:.0f} fit",
        complete_count, fitting_ratio * offered_count);
  }
  const auto& control = report.at("traffic").at("control");
  return check_on_time_ratio("control", {control.at("offered"), control.at("delivered")});
}

}  // namespace mpdgram::simulator
