#pragma once

#include <deque>

#include "core/endpoint/session_table.h"
#include "core/gateway/shared_monitors.h"

namespace mpdgram::gateway {

/// Keeps one worker's part of the load and the loss in the SharedMonitors up to date.
class TrafficSampler {
 public:
  /// The references must outlive the sampler.
  TrafficSampler(endpoint::SessionTable& sessions, SharedMonitors& monitors)
      : sessions_(sessions), monitors_(monitors) {}

  /// Returns what `session` contributes to wire::GatewayCondition::load.
  [[nodiscard]] static std::uint32_t get_load(const endpoint::Session& session);

  /// Measures the next slice of the sessions, if that is due. Returns true after the last one.
  /// Unless `measures_loss`, the worker is overloaded, and should lose only its surplus of robots.
  bool handle_timeout(TimePoint now, bool measures_loss);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return sessions_.get_live_count() == 0 && published_load_ == 0 ? kNever : sweep_time_;
  }

  /// Counts the `load` of an accepted robot until its own session has been measured.
  void expect_robot(TimePoint now, std::uint32_t load);
  /// Returns the factor by which the expected robots will raise this worker's load.
  [[nodiscard]] double get_expected_growth() const;
  [[nodiscard]] std::size_t get_robot_count() const { return published_.robot_count; }
  [[nodiscard]] std::size_t get_operator_count() const { return published_.operator_count; }

 private:
  struct Totals {
    std::int64_t load = 0;
    std::size_t robot_count = 0;
    std::size_t operator_count = 0;
    std::array<LossMonitor::Sums, 2> losses{};
    IngressMonitor::Counts ingress;
  };
  struct Arrival {
    TimePoint expiry_time;
    std::uint32_t load = 0;
  };

  void measure_session(TimePoint now, endpoint::Session& session, bool measures_loss);
  void publish_load();

  TimePoint sweep_time_ = TimePoint::min();
  TimePoint previous_sweep_time_ = TimePoint::min();
  Duration interval_{};  ///< That the current sweep ends.
  endpoint::SessionTable::Cursor cursor_ = 0;
  Totals totals_;  ///< Of the current sweep.
  Totals published_;
  std::deque<Arrival> arrivals_;
  std::int64_t expected_load_ = 0;  ///< Of `arrivals_`.
  std::int64_t published_load_ = 0;
  endpoint::SessionTable& sessions_;
  SharedMonitors& monitors_;
};

}  // namespace mpdgram::gateway
