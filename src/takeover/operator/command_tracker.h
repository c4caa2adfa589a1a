#pragma once

#include <deque>

#include "base/command_range.h"
#include "takeover/operator/link.h"
#include "takeover/operator/uplink_writer.h"

namespace mpdgram::takeover {

/// Numbers and sends one takeover's commands, and follows each until its deadline and its outcome.
///
/// Each link has its own sequence numbers, so reports and hints have those of get_command_sequence.
class CommandTracker {
 public:
  CommandTracker(Host& host, LeaseId lease_id, UplinkWriter& events)
      : host_(host), lease_id_(lease_id), events_(events) {}

  /// `options` are the application's.
  [[nodiscard]] SendResult send_commands(const Link& link, Batch batch, const SendOptions& options);
  /// Passes on its part of an OutcomeReport or a LossHint, and returns the size of that part.
  std::uint64_t handle_feedback(const Link& link, const Event& event);
  /// Reports `unknown` for all commands on `link` that have no outcome yet, and forgets them.
  void abandon_commands(const Link& link);
  /// States that the robot should wait for no command on another link than `link`.
  void abandon_other_links(const Link& link) { stream_.abandon_other_routes(link.get_route()); }
  /// Forgets the commands that have had their outcome, and are too old for a hint.
  void remove_old_commands(TimePoint now);
  /// Writes the PendingCommands to the log if they have changed.
  void record_pending_commands(const Link& link, bool is_final);
  /// Sets the lease ID of `request`, and what it states of the commands.
  void describe_commands(TimePoint now, LeaseRequest& request);

  [[nodiscard]] SequenceNumber get_next_sequence() const {
    return get_command_sequence(lease_id_, command_count_);
  }
  [[nodiscard]] bool has_commands() const { return command_count_ > 0; }
  [[nodiscard]] bool has_pending_outcomes() const {
    return find_first_pending() < get_next_sequence();
  }
  /// Returns when no command can arrive any longer.
  [[nodiscard]] TimePoint get_latest_deadline() const { return latest_deadline_; }

 private:
  struct SentCommand {
    const Link* link = nullptr;  ///< Null once it is abandoned.
    SendId send_id = 0;
    SequenceNumber sequence = 0;
    SendToken token = 0;
    TimePoint deadline;
    bool has_outcome = false;
  };

  /// Passes `range` on for each run of its commands. Returns their number.
  template <typename Range>
  std::uint64_t write_ranges(const Link& link, const Range& range);
  [[nodiscard]] SequenceNumber find_first_pending() const {
    const auto pending = std::ranges::find(commands_, false, &SentCommand::has_outcome);
    return pending != commands_.end() ? pending->sequence : get_next_sequence();
  }

  Host& host_;
  LeaseId lease_id_;
  UplinkWriter& events_;
  std::uint64_t command_count_ = 0;
  StreamSender stream_;
  TimePoint latest_deadline_ = TimePoint::min();
  std::deque<SentCommand> commands_;  ///< The links share one series of SendId values.
  std::optional<PendingCommands> recorded_commands_;
};

}  // namespace mpdgram::takeover
