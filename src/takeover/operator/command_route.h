#pragma once

#include <map>

#include "takeover/operator/link.h"

namespace mpdgram::takeover {

/// Selects the link that carries an operator's commands.
///
/// In a planned move, the robot receives from both gateways and restores the order. Commands switch
/// at once, unless a *message*, a long batch with a long lifetime, is on the old link. The old
/// gateway would fill the robot's link with it, and a command of its substream could not wait for
/// it. So they stay until its outcome, or until the next message has left on the new link.
class CommandRoute {
 public:
  /// In a planned move, the old link stays in use until release_previous_link.
  void set_link(Link& link, bool is_planned_move);
  /// Forgets the previous takeover's commands. The old gateway knows no later lease, and would drop
  /// that one's commands.
  void start_takeover() {
    previous_link_ = nullptr;
    substreams_.clear();
  }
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
  struct Substream {
    [[nodiscard]] bool is_message(Batch batch, const SendOptions& options) const {
      return is_long_batch(batch) && options.lifetime > min_lifetime;
    }

    const Link* link = nullptr;  ///< Of the latest batch.
    Duration min_lifetime = kDefaultLifetime;
    /// Of the latest message on `link`, until its outcome.
    SendId message_send_id = 0;
    TimePoint message_deadline = TimePoint::min();
  };

  /// Returns true if the message of `substream` may still be on its way through the old gateway.
  [[nodiscard]] bool has_old_message(const Substream& substream) const;
  [[nodiscard]] bool is_old_link_busy() const;

  Link* link_ = nullptr;
  Link* previous_link_ = nullptr;
  TimePoint overlap_end_time_;
  bool has_successor_ = false;  ///< A message on the new link follows one on the old link.
  std::map<SubstreamId, Substream> substreams_;
};

}  // namespace mpdgram::takeover
