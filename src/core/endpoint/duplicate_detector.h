#pragma once

#include "core/connection/connection.h"

namespace mpdgram::endpoint {

/// Tells a restart of a connection's peer from a second process with the peer's key.
///
/// Another process shows itself with a stateless reset to a robot, and with a Request of another
/// instance to a gateway. It cannot know whether the peer still runs, so the peer is probed. An
/// acknowledgement of a later packet proves that both run, and silence implies a restart.
class DuplicateDetector {
 public:
  /// If both members are 0, the peer has restarted.
  struct Verdict {
    bool is_duplicate = false;
    Duration remaining_time{};  ///< Until the peer's silence decides.
  };

  /// `connection` must outlive the detector.
  DuplicateDetector(connection::Connection& connection, bool is_operator)
      : connection_(connection), is_operator_(is_operator) {}

  /// Robot only. `is_on_subflow`: the reset has come from where the peer answered that subflow.
  void handle_reset(TimePoint now, bool is_on_subflow);
  /// Robot only: aborts the connection once a reset has proved to be a restart.
  void update_state(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  /// Gateway only: judges an authentic Request of `instance`, which is not the peer's.
  [[nodiscard]] Verdict handle_request(TimePoint now, TimePoint arrival_time,
                                       std::uint64_t instance);

  /// Returns true if a second process was recently proved.
  [[nodiscard]] bool has_duplicate(TimePoint now) const { return now < duplicate_expiry_; }

 private:
  struct OtherProcess {
    std::uint64_t instance = 0;
    TimePoint first_time;       ///< Of its first Request.
    TimePoint probe_time;       ///< Since when the peer is probed because of it.
    bool is_duplicate = false;  ///< Whether it has ever been proved to run beside the peer.
  };

  [[nodiscard]] bool has_answered_since(TimePoint time) const {
    return connection_.get_transfer().get_acknowledged_send_time() >= time;
  }

  connection::Connection& connection_;
  bool is_operator_;
  TimePoint duplicate_expiry_ = kDistantPast;
  TimePoint reset_time_ = kNever;              ///< Of the first reset since the latest verdict.
  std::vector<OtherProcess> other_processes_;  ///< The latest first.
};

}  // namespace mpdgram::endpoint
