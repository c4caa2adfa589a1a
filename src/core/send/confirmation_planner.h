#pragma once

#include <bitset>

#include "core/path/path.h"
#include "core/send/frame_predictor.h"
#include "core/send/scheduler.h"

namespace mpdgram::send {

/// Plans when the peer's feedback arrives, so that a path is confirmed just as a frame needs it.
///
/// A datagram is lost if its path dies between the latest evidence and the datagram's arrival.
/// Frequent feedback keeps that evidence recent at all times. Planned feedback does so at the only
/// times that matter, with one packet per frame.
class ConfirmationPlanner {
 public:
  using Slots = std::bitset<kMaxSubflows>;

  struct Timing {
    Duration interval{};
    /// How long frames wait for their confirmation. If zero, it must arrive before them.
    Duration max_hold_time{};
    bool uses_markers = false;
    /// Whether the unused paths are confirmed just before each frame too.
    bool probes_alternatives = false;
    /// Whether the unused, unmetered paths are probed with every confirmation.
    bool probes_fallbacks = false;
  };

  struct Confirmation {
    PathSlot slot = 0;
    TimePoint request_time = kDistantPast;
    TimePoint expected_time = kDistantPast;
    TimePoint timeout = kDistantPast;  ///< The acknowledgement timeout of the request.
  };

  explicit ConfirmationPlanner(const path::Paths& paths) : paths_(paths) {
    latest_times_.fill(kDistantPast);
  }

  void handle_offer(TimePoint now, std::size_t batch_size) {
    frames_.handle_offer(now, batch_size);
  }
  /// Returns true if the feedback that has just arrived on `path` is a planned confirmation.
  bool handle_feedback(const path::Path& path);

  /// Plans a probe on the one of `estimates` whose turn it is.
  void plan_probe(TimePoint now, const PathEstimates& estimates, const Timing& timing);
  /// Expects a confirmation at `time`, for a probe or else for the Data packet that is sent `now`.
  Confirmation add_confirmation(TimePoint now, const path::Path& path, TimePoint time,
                                bool needs_probe);
  /// Adds a probe that no batch waits for, unless `slot` has a planned one.
  void request_probe(TimePoint time, PathSlot slot);
  /// Returns the path of a planned probe that is due, or null.
  [[nodiscard]] path::Path* poll_probe(TimePoint now);
  /// Returns the delay after which the acknowledgement of a packet sent now on `path` is the next
  /// confirmation. That needs no probe, but proves only the reverse direction to be alive.
  /// `max_delay` applies unless a periodic frame waits for the confirmation.
  [[nodiscard]] Duration plan_acknowledgement(TimePoint now, const path::Path& path,
                                              const Timing& timing, Duration max_delay);

  /// Returns the next confirmation on one of `slots` that is likely to arrive by `hold_end`.
  [[nodiscard]] std::optional<Confirmation> find_confirmation(TimePoint now, TimePoint hold_end,
                                                              Slots slots) const;
  [[nodiscard]] bool is_periodic(TimePoint now) const { return frames_.is_periodic(now); }
  [[nodiscard]] bool is_irregular(TimePoint now) const { return frames_.is_irregular(now); }
  [[nodiscard]] TimePoint get_plan_time() const { return plan_time_; }
  [[nodiscard]] TimePoint get_probe_time() const {
    return probes_.empty() ? kNever : std::ranges::min(probes_, {}, &Probe::send_time).send_time;
  }

 private:
  /// A marker proves a slow path's forward direction until later than its own feedback can. It is a
  /// packet that requests no answer, because the answer to a probe on a faster path reports it.
  struct Probe {
    PathSlot slot = 0;
    bool is_marker = false;
    TimePoint send_time;
  };

  [[nodiscard]] TimePoint select_time(TimePoint earliest, const path::Path& path,
                                      const Timing& timing) const;
  void plan_unused_path_probe(TimePoint now, const path::Path& path, const Timing& timing);
  void plan_marker(const path::Path& path, const path::Path& fastest);

  const path::Paths& paths_;
  std::vector<Probe> probes_;
  std::vector<Confirmation> pending_;  ///< In the order of planning.
  /// The expected time of the latest planned confirmation, on any path and on each one.
  TimePoint latest_time_ = kDistantPast;
  std::array<TimePoint, kMaxSubflows> latest_times_{};
  TimePoint plan_time_ = kDistantPast;
  /// For stride scheduling: the path with the least value has the next turn.
  std::array<Duration, kMaxSubflows> passes_{};
  FramePredictor frames_;
};

}  // namespace mpdgram::send
