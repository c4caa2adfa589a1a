#pragma once

#include <deque>
#include <map>

#include "base/duration_math.h"
#include "takeover/operator/link.h"

namespace mpdgram::takeover {

/// Knows what each gateway has said of one robot, and so which of them need its requests.
///
/// A gateway that answers `elsewhere` parks the request, and speaks again when the robot arrives.
/// Only the robot's gateway and its standby therefore get a steady stream of requests.
class RobotLocator {
 public:
  explicit RobotLocator(const std::deque<Link>& links) : links_(links) {}

  enum class Urgency : std::uint8_t { observation, takeover, search };

  /// Returns true, and counts it as sent, if `link` needs a request. A gateway that has the robot
  /// needs one per `interval`, and so does every reachable one in a search. The refresh of a parked
  /// request is repeated until its answer, and those of all observations share a rate.
  [[nodiscard]] bool take_request(TimePoint now, const Link& link, Duration interval,
                                  Urgency urgency);
  /// Returns true if the robot has just arrived at `link`.
  bool record_answer(TimePoint now, const Link& link, RequestProgress progress);
  /// Returns true if this is the first answer of a gateway that skip_silent_links has skipped.
  bool record_status(const Link& link);
  /// Asks the gateway of `link` again until it answers, or all that do not have the robot.
  void forget_answers(const Link* link = nullptr);
  /// Makes a request due at every gateway, to replace the parked ones.
  void refresh_requests();
  void skip_silent_links();

  /// Returns when each gateway has had the time to reveal a robot of this name.
  [[nodiscard]] TimePoint get_lookup_end() const;
  /// Returns why no robot answers, evaluated by the gateway at which requests progress furthest.
  [[nodiscard]] std::string describe_silence() const;

 private:
  struct Contact {
    std::optional<RequestProgress> progress;  ///< Of the latest request that was answered.
    bool has_status = false;                  ///< Since the robot has arrived there.
    bool is_skipped = false;
    bool is_answered = false;  ///< Since `request_time`.
    TimePoint request_time = kDistantPast;
    std::optional<TimePoint> wait_end;  ///< For the answer or the status. Set by the first request.
  };

  const std::deque<Link>& links_;
  mutable std::map<LinkId, Contact> contacts_;  ///< Mutable, because a missing entry is empty.
};

inline constexpr std::string_view kGrantScopeReason =
    "the grant does not permit it; check its role and its robots";

/// Returns the cause and the remedy if requests progress no further at the gateway of `link`.
[[nodiscard]] std::string describe_progress(RequestProgress progress, const Link& link);

}  // namespace mpdgram::takeover
