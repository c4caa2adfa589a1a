#pragma once

#include "core/path/congestion/controller.h"
#include "core/path/congestion/delay_ramp.h"

namespace mpdgram::congestion {

/// Below this there is no queue.
inline constexpr Duration kMinQueueDelay = 8ms;
/// In persistent overload, the limit is reduced whenever the queue passes this. The bytes in flight
/// may add as much to the base RTT.
inline constexpr Duration kTargetDelay = 22ms;
/// A queue that will pass this threatens deadlines.
inline constexpr Duration kOnsetDelay = 60ms;
/// A rate stays within this factor of its mean, unless the traffic has moved or changed.
inline constexpr double kHeadroom = 1.4;
/// The excess load that is assumed where a queue must empty, and its growth cannot be measured.
inline constexpr double kUnknownExcess = 1;

/// Recognizes in a subflow's cross delay that a shared queue has started to grow.
class OnsetDetector {
 public:
  struct Onset {
    /// The load that exceeds the capacity, as a share of the capacity.
    double excess = 0;
    /// The queue when a reaction takes effect.
    Duration queue_delay{};
    /// False on a path whose delay also rises and falls by itself, and for a likely stall.
    bool is_certain = false;
  };

  /// See Controller::handle_delay. The previous sample was sent `interval` earlier.
  void add_sample(const PathConditions& path, TimePoint send_time, Duration interval);
  /// Takes the peer's finding that other subflows share this one's queue.
  void handle_shared_queue(TimePoint now);

  /// Returns the overload that the latest sample shows, if any.
  [[nodiscard]] std::optional<Onset> find_onset(const PathConditions& path) const;
  /// The same, but only for a steep rise, and whatever the path's history.
  [[nodiscard]] const std::optional<Onset>& get_steep_onset() const { return steep_onset_; }
  [[nodiscard]] TimePoint get_rise_start() const { return rise_.start; }
  [[nodiscard]] bool has_failed_over() const { return has_failed_over_; }
  [[nodiscard]] TimePoint get_long_queue_time() const { return long_queue_time_; }
  /// Returns false if the subflow has recently filled its link by itself.
  [[nodiscard]] bool has_spare_capacity(TimePoint now) const;
  /// See SendLimit::rise.
  [[nodiscard]] std::optional<DelayRise> get_warning(TimePoint now) const;
  /// Returns the queue delay that the latest samples have in common.
  [[nodiscard]] Duration get_standing_delay() const { return standing_delay_; }
  /// Returns the usual bytes in flight if the bottleneck has no room for more, or kUnlimited.
  [[nodiscard]] double get_max_flight(TimePoint now) const {
    return now < saturation_end_ ? usual_flight_ : kUnlimited;
  }

 private:
  static constexpr Duration kMaxShareMemory = 2s;

  /// Returns the part of the latest sample's delay that every packet after a pause has. A queue
  /// does not depend on the subflow's pauses, so that is a modem's request for a grant.
  Duration measure_grant_delay(const estimation::PathModel& model, TimePoint send_time,
                               Duration interval);

  DelayRamp steep_ramp_{200ms};
  DelayRamp slow_ramp_{1200ms};
  DelayRamp::Rise rise_;
  std::optional<Onset> steep_onset_;
  Duration standing_delay_{};
  bool has_failed_over_ = false;
  bool is_urgent_ = false;
  /// The subflow's mean share of the connection's traffic, and the bytes in flight at that share.
  double usual_share_ = 1;
  double usual_flight_ = 0;
  Duration share_memory_ = kMaxShareMemory;  ///< The time over which that mean is taken.
  /// When the subflow last filled its own link, and when a rise last subsided.
  TimePoint full_link_time_ = kDistantPast;
  TimePoint spike_time_ = kDistantPast;
  /// When the peer last reported a shared queue, and when it last did so repeatedly.
  TimePoint report_time_ = kDistantPast;
  TimePoint shared_queue_time_ = kDistantPast;
  /// The least and the latest queue delay of packets that follow a pause.
  estimation::WindowedMinimum<2> grant_delay_{6s};
  Duration delay_after_pause_{};
  TimePoint grant_time_ = kDistantPast;  ///< Packets that are sent before this wait for a grant.
  TimePoint queue_time_ = kDistantPast;
  TimePoint long_queue_time_ = kDistantPast;
  TimePoint jitter_time_ = kDistantPast;
  TimePoint saturation_end_ = kDistantPast;
};

}  // namespace mpdgram::congestion
