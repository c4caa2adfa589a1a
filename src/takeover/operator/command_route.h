#pragma once

#include <map>

#include "takeover/operator/link.h"

namespace mpdgram::takeover {

/// Selects the link that carries an operator's commands.
///
/// In a planned move, the robot receives from both gateways and restores the order. A command can
/// wait there only until its own deadline. So a substream that mixes lifetimes stays on the old
/// link until its long batch has its outcome, or the next one starts. All others switch at once.
class CommandRoute {
 public:
  /// In a planned move, the old link stays in use until release_previous_link.
  void set_link(Link& link, bool is_planned_move);
  /// Returns true if this call ends the use of the old link. Its gateway then needs a LeaseRequest,
  /// which overtakes no command.
  [[nodiscard]] bool release_previous_link();

  /// `options` are the application's.
  [[nodiscard]] Link& select_link(Batch batch, const SendOptions& options) const;
  /// Notes that `link` has accepted `batch` with the identifiers from `first_send_id`.
  void record_batch(const Link& link, SendId first_send_id, Batch batch,
                    const SendOptions& options);
  void handle_report(const Link& link, const OutcomeReport& report);

  /// Returns null until the robot has answered.
  [[nodiscard]] Link* get_link() const { return link_; }
  /// See LeaseRequest::is_command_route.
  [[nodiscard]] bool is_in_use(const Link& link) const {
    return &link == link_ || &link == previous_link_;
  }

 private:
  /// A batch of several packets.
  struct LongBatch {
    const Link* link = nullptr;
    SendId last_send_id = 0;
    Duration lifetime{};
    TimePoint deadline = TimePoint::min();
  };
  struct Substream {
    Duration min_lifetime = kMaxLifetime;
    LongBatch long_batch;  ///< The latest one, until its outcome.
  };

  [[nodiscard]] bool must_stay(const Substream& substream) const;

  Link* link_ = nullptr;
  Link* previous_link_ = nullptr;
  TimePoint overlap_end_time_;
  std::map<SubstreamId, Substream> substreams_;
};

}  // namespace mpdgram::takeover
