#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/command_range.h"
#include "takeover/operator/link.h"
#include "takeover/stream/stream_sender.h"

namespace mpdgram::takeover {

/// Numbers an operator's commands, and follows each until its deadline and its outcome.
///
/// Each link has its own sequence numbers, so reports and hints have those of get_command_sequence.
class CommandTracker {
 public:
  explicit CommandTracker(SessionId session) : session_(session) {}

  /// Returns the next commands. `options` are the application's.
  [[nodiscard]] std::vector<EncodedMessage> encode_commands(const Link& link, Batch batch,
                                                            const SendOptions& options) const;
  /// Notes that `link` has accepted those `count` commands.
  void add_commands(const Link& link, SendId first_send_id, std::size_t count,
                    const SendOptions& options);

  /// Both return what the applications get, which omits the commands of abandon_commands.
  [[nodiscard]] std::vector<OutcomeReport> handle_report(const Link& link,
                                                         const OutcomeReport& report);
  [[nodiscard]] std::vector<LossHint> handle_hint(const Link& link, const LossHint& hint);
  /// Returns `unknown` for all commands on `link` that have no outcome yet.
  [[nodiscard]] std::vector<OutcomeReport> abandon_commands(const Link* link);
  /// Forgets the commands that have had their outcome, and are too old for a hint.
  void remove_old_commands(TimePoint now);

  [[nodiscard]] std::uint64_t get_command_count() const { return command_count_; }
  [[nodiscard]] SequenceNumber get_next_sequence() const {
    return get_command_sequence(session_, command_count_);
  }
  [[nodiscard]] PendingCommands get_pending_commands(Epoch epoch) const;
  /// States that the robot should wait for no command on another link than `link`.
  void abandon_other_links(const Link& link) { stream_.abandon_other_routes(link.route); }
  [[nodiscard]] std::vector<SubstreamProgress> collect_progress(TimePoint now) {
    return stream_.collect_progress(now);
  }
  /// See OperatorState::expired_command_count.
  [[nodiscard]] std::uint64_t count_expired_commands(TimePoint now);
  /// Returns when no command can arrive any longer.
  [[nodiscard]] TimePoint get_latest_deadline() const { return latest_deadline_; }

 private:
  struct SentCommand {
    SequenceNumber sequence = 0;
    SendToken token = 0;
    TimePoint deadline;
    bool has_outcome = false;
  };
  using LinkCommands = std::map<SendId, SentCommand>;

  SessionId session_;
  std::uint64_t command_count_ = 0;
  StreamSender stream_;
  TimePoint latest_deadline_ = TimePoint::min();
  /// The values of `latest_deadline_` and `command_count_` after each unexpired batch.
  std::deque<std::pair<TimePoint, std::uint64_t>> deadlines_;
  std::uint64_t expired_count_ = 0;
  std::map<const Link*, LinkCommands> links_;
};

}  // namespace mpdgram::takeover
