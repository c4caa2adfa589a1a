#pragma once

#include "core/path/path.h"
#include "core/send/frame_predictor.h"
#include "core/send/scheduler/scheduler.h"

namespace mpdgram::send {

/// Plans when the peer's feedback arrives, so that a path is confirmed just as a frame needs it.
///
/// A datagram is lost if its path dies between the latest evidence and the datagram's arrival.
/// Frequent feedback keeps that evidence recent at all times. Planned feedback does so at the only
/// times that matter, with one packet per frame.
class ConfirmationPlanner {
 public:
  struct Timing {
    Duration interval{};
    /// Whether frames wait for their confirmation. If not, it must arrive before them.
    bool is_awaited = false;
    bool uses_markers = false;
  };

  explicit ConfirmationPlanner(const path::Paths& paths) : paths_(paths) {}

  void handle_offer(TimePoint now, std::size_t batch_size) {
    frames_.handle_offer(now, batch_size);
  }
  /// Returns true if the feedback that has just arrived on `path` is a planned confirmation.
  bool handle_feedback(TimePoint now, const path::Path& path);

  /// Plans a probe on the one of `estimates` whose turn it is.
  void plan_probe(TimePoint now, const scheduler::PathEstimates& estimates, const Timing& timing);
  /// Returns the path of a planned probe that is due, or null.
  [[nodiscard]] path::Path* poll_probe(TimePoint now);
  /// Returns the delay after which the acknowledgement of a packet sent now on `path` is the next
  /// confirmation. That needs no probe, but proves only the reverse direction to be alive.
  [[nodiscard]] Duration plan_acknowledgement(TimePoint now, const path::Path& path,
                                              const Timing& timing, Duration max_delay);

  /// Returns when the next confirmation is overdue, if it is expected by `latest_time`.
  [[nodiscard]] std::optional<TimePoint> find_wait_end(TimePoint now, TimePoint latest_time) const;
  [[nodiscard]] TimePoint get_plan_time() const { return plan_time_; }
  [[nodiscard]] TimePoint get_probe_time() const;

 private:
  enum class Request : std::uint8_t {
    data,  ///< A Data packet with a timed acknowledgement.
    probe,
    /// These two prove a slow path's forward direction until later than its own feedback can: a
    /// packet on that path, and a probe on a faster one, whose answer reports the packet.
    marker,
    marker_probe,
  };

  struct Confirmation {
    PathSlot slot = 0;
    Request request = Request::data;
    bool is_requested = false;
    TimePoint request_time;
    TimePoint time;
    TimePoint overdue_time;
  };

  [[nodiscard]] TimePoint select_time(TimePoint earliest, const path::Path& path,
                                      const Timing& timing) const;
  void add_confirmation(TimePoint now, const path::Path& path, TimePoint time, Request request);
  void plan_marker(TimePoint now, const path::Path& path, const path::Path& fastest,
                   TimePoint time);

  const path::Paths& paths_;
  std::vector<Confirmation> pending_;  ///< In order of `time`.
  TimePoint latest_time_ = kDistantPast;
  TimePoint plan_time_ = kDistantPast;
  /// For stride scheduling: the path with the least value has the next turn.
  std::array<Duration, kMaxSubflows> passes_{};
  FramePredictor frames_;
};

}  // namespace mpdgram::send
