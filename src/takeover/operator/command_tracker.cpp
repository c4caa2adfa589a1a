#include "takeover/operator/command_tracker.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// Adds `command` to the last of `ranges`, or as a new range with the other members of `range`.
template <typename Range>
void append_command(std::vector<Range>& ranges, Range range, SendId send_id, const auto& command) {
  if (!ranges.empty()) {
    if (Range& last = ranges.back(); last.first_send_id + last.count == send_id &&
                                     last.first_sequence + last.count == command.sequence &&
                                     advance_token(last.first_token, last.count) == command.token) {
      ++last.count;
      return;
    }
  }
  range.first_send_id = send_id;
  range.count = 1;
  range.first_sequence = command.sequence;
  range.first_token = command.token;
  ranges.push_back(range);
}

}  // namespace

std::vector<EncodedMessage> CommandTracker::encode_commands(const Link& link, Batch batch,
                                                            const SendOptions& options) const {
  std::vector<EncodedMessage> commands;
  for (const StreamHeader& header :
       stream_.make_headers(link.endpoint.get_time(), link.route, options, batch.size())) {
    const std::size_t index = commands.size();
    commands.push_back(
        encode_control_message(Command{session_, command_count_ + index, header, batch[index]}));
  }
  return commands;
}

void CommandTracker::add_commands(const Link& link, SendId first_send_id, std::size_t count,
                                  const SendOptions& options) {
  const TimePoint deadline = link.compute_deadline(options);
  LinkCommands& commands = links_[&link];
  for (std::size_t index = 0; index < count; ++index) {
    commands[first_send_id + index] = {get_next_sequence() + index,
                                       advance_token(options.token, index), deadline};
  }
  command_count_ += count;
  stream_.record_batch(link.endpoint.get_time(), link.route, options, count);
  latest_deadline_ = std::max(latest_deadline_, deadline);
  deadlines_.emplace_back(latest_deadline_, command_count_);
}

std::vector<OutcomeReport> CommandTracker::handle_report(const Link& link,
                                                         const OutcomeReport& report) {
  std::vector<OutcomeReport> reports;
  LinkCommands& commands = links_[&link];
  const auto end = commands.lower_bound(report.first_send_id + report.count);
  for (auto entry = commands.lower_bound(report.first_send_id); entry != end; ++entry) {
    entry->second.has_outcome = true;
    append_command(reports, report, entry->first, entry->second);
  }
  return reports;
}

std::vector<LossHint> CommandTracker::handle_hint(const Link& link, const LossHint& hint) {
  std::vector<LossHint> hints;
  LinkCommands& commands = links_[&link];
  const auto end = commands.lower_bound(hint.first_send_id + hint.count);
  for (auto entry = commands.lower_bound(hint.first_send_id); entry != end; ++entry) {
    append_command(hints, hint, entry->first, entry->second);
  }
  return hints;
}

std::vector<OutcomeReport> CommandTracker::abandon_commands(const Link* link) {
  std::vector<OutcomeReport> reports;
  for (const auto& [send_id, command] : std::exchange(links_[link], {})) {
    if (!command.has_outcome) {
      append_command(reports, OutcomeReport{.outcome = Outcome::unknown}, send_id, command);
    }
  }
  return reports;
}

PendingCommands CommandTracker::get_pending_commands(Epoch epoch) const {
  SequenceNumber first_sequence = get_next_sequence();
  for (const auto& [link, commands] : links_) {
    const auto pending =
        std::ranges::find_if(commands, [](const auto& entry) { return !entry.second.has_outcome; });
    if (pending != commands.end()) {
      first_sequence = std::min(first_sequence, pending->second.sequence);
    }
  }
  return {get_command_sequence(session_, 0), epoch, first_sequence,
          get_next_sequence() - first_sequence};
}

void CommandTracker::remove_old_commands(TimePoint now) {
  for (auto& [link, commands] : links_) {
    while (!commands.empty() && commands.begin()->second.has_outcome &&
           commands.begin()->second.deadline + kMaxLifetime < now) {
      commands.erase(commands.begin());
    }
  }
}

std::uint64_t CommandTracker::count_expired_commands(TimePoint now) {
  for (; !deadlines_.empty() && deadlines_.front().first < now; deadlines_.pop_front()) {
    expired_count_ = deadlines_.front().second;
  }
  return expired_count_;
}

}  // namespace mpdgram::takeover
