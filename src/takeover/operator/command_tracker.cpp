#include "takeover/operator/command_tracker.h"

#include <algorithm>

namespace mpdgram::takeover {

SendResult CommandTracker::send_commands(const Link& link, Batch batch,
                                         const SendOptions& options) {
  const TimePoint now = link.station.get_time();
  BatchBuffer commands;
  for (const StreamHeader& header :
       stream_.make_headers(now, link.get_route(), options, batch.size())) {
    const std::size_t index = commands.get_payloads().size();
    append_control_message(Command{lease_id_, command_count_ + index, header, batch[index]},
                           commands);
  }
  SendOptions link_options = options;
  link_options.channel = kControlChannel;
  link_options.subchannel = get_substream_id(options.channel, options.subchannel);
  const SendResult result = link.station.send_batch(link.id, commands.get_payloads(), link_options);
  if (result) {
    const TimePoint deadline = link.compute_deadline(options);
    for (std::size_t index = 0; index < batch.size(); ++index, ++command_count_) {
      commands_.push_back({&link, *result + index, get_next_sequence(),
                           advance_token(options.token, index), deadline});
    }
    stream_.record_batch(link.station.get_time(), link.get_route(), options, batch.size());
    latest_deadline_ = std::max(latest_deadline_, deadline);
  }
  return result;
}

template <typename Range>
std::uint64_t CommandTracker::write_ranges(const Link& link, const Range& range) {
  constexpr bool kIsOutcome = std::is_same_v<Range, OutcomeReport>;
  std::vector<Range> parts;
  const auto find_command = [this](SendId send_id) {
    return std::ranges::lower_bound(commands_, send_id, {}, &SentCommand::send_id);
  };
  for (SentCommand& command : std::ranges::subrange{
           find_command(range.first_send_id), find_command(range.first_send_id + range.count)}) {
    if (command.link != &link || (kIsOutcome && std::exchange(command.has_outcome, true))) {
      continue;
    }
    if (parts.empty() || parts.back().first_send_id + parts.back().count != command.send_id ||
        parts.back().first_sequence + parts.back().count != command.sequence ||
        advance_token(parts.back().first_token, parts.back().count) != command.token) {
      Range& part = parts.emplace_back(range);
      part.first_send_id = command.send_id;
      part.count = 0;
      part.first_sequence = command.sequence;
      part.first_token = command.token;
    }
    ++parts.back().count;
  }
  std::uint64_t count = 0;
  for (const Range& part : parts) {
    if constexpr (kIsOutcome) {
      if (part.outcome == Outcome::unknown) {
        link.record_event(encode_command_range(
            {events_.get_epoch(), part.first_sequence, part.first_send_id, part.count,
             host_.get_logged_send_id(part.first_token, part.first_send_id)}));
      }
    }
    events_.write_event(part);
    count += part.count;
  }
  return count;
}

std::uint64_t CommandTracker::handle_feedback(const Link& link, const Event& event) {
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    return write_ranges(link, *report);
  }
  const auto* const hint = std::get_if<LossHint>(&event.detail);
  return hint != nullptr ? write_ranges(link, *hint) : 0;
}

void CommandTracker::abandon_commands(const Link& link) {
  write_ranges(link, OutcomeReport{.count = UINT64_MAX, .outcome = Outcome::unknown});
  for (SentCommand& command : commands_) {
    command.link = command.link == &link ? nullptr : command.link;
  }
}

void CommandTracker::record_pending_commands(const Link& link, bool is_final) {
  const SequenceNumber first_sequence = find_first_pending();
  const PendingCommands commands{get_command_sequence(lease_id_, 0), events_.get_epoch(),
                                 first_sequence, get_next_sequence() - first_sequence, is_final};
  // The first record needs a connection, which names the operator.
  if ((link.is_connected || recorded_commands_) &&
      std::exchange(recorded_commands_, commands) != commands) {
    link.record_event(encode_pending_commands(commands));
  }
}

void CommandTracker::remove_old_commands(TimePoint now) {
  while (!commands_.empty() && commands_.front().has_outcome &&
         commands_.front().deadline + kMaxLifetime < now) {
    commands_.pop_front();
  }
}

void CommandTracker::describe_commands(TimePoint now, LeaseRequest& request) {
  const auto unexpired = std::ranges::find_if(
      commands_, [now](const SentCommand& command) { return command.deadline >= now; });
  request.lease_id = lease_id_;
  request.command_count = command_count_;
  request.state.expired_command_count = command_count_ - (commands_.end() - unexpired);
  request.state.progress = stream_.collect_progress(now, request.action == LeaseAction::release);
}

}  // namespace mpdgram::takeover
