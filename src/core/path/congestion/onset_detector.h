#pragma once

#include "core/path/congestion/controller.h"
#include "core/path/congestion/delay_ramp.h"

namespace mpdgram::congestion {

/// Below the first there is no queue. A queue that will pass the second threatens deadlines.
inline constexpr Duration kMinQueueDelay = 8ms;
inline constexpr Duration kOnsetDelay = 60ms;

/// Recognizes in a subflow's cross delay that a shared queue has started to grow.
class OnsetDetector {
 public:
  struct Onset {
    /// The load that exceeds the capacity, as a share of the capacity.
    double excess = 0;
    /// The queue when a reaction takes effect.
    Duration queue_delay{};
    /// False on a path whose delay also rises and falls by itself.
    bool is_certain = false;
  };

  /// See Controller::handle_delay.
  void add_sample(const PathConditions& path, TimePoint send_time);
  /// Takes the peer's finding that other subflows share this one's queue.
  void handle_shared_queue(TimePoint now);

  /// Returns the overload that the latest sample shows, if any.
  [[nodiscard]] std::optional<Onset> find_onset(const PathConditions& path) const;
  /// The same, but only for a steep rise, and whatever the path's history.
  [[nodiscard]] std::optional<Onset> find_steep_rise(const PathConditions& path) const;
  [[nodiscard]] const DelayRamp::Rise& get_rise() const { return rise_; }
  /// See SendLimit::rise.
  [[nodiscard]] std::optional<DelayRise> get_warning(TimePoint now) const;
  /// Returns the queue delay that the latest samples have in common.
  [[nodiscard]] Duration get_standing_delay() const { return standing_delay_; }

 private:
  DelayRamp steep_ramp_{200ms};
  DelayRamp slow_ramp_{1200ms};
  DelayRamp::Rise rise_;
  Duration standing_delay_{};
  bool is_own_queue_ = false;
  int sample_count_ = 0;
  TimePoint send_time_ = kDistantPast;
  /// The subflow's mean share of the connection's traffic.
  double usual_share_ = 1;
  /// When the subflow last filled its own link, and when the queue of a rise last vanished.
  TimePoint full_link_time_ = kDistantPast;
  TimePoint spike_time_ = kDistantPast;
  bool has_risen_ = false;
  /// When the peer last reported a shared queue, and when it last did so repeatedly.
  TimePoint report_time_ = kDistantPast;
  TimePoint shared_queue_time_ = kDistantPast;
};

}  // namespace mpdgram::congestion
