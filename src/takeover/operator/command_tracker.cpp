#include "takeover/operator/command_tracker.h"

#include <algorithm>

namespace mpdgram::takeover {

SendResult CommandTracker::send_commands(const Link& link, Batch batch,
                                         const SendOptions& options) {
  const TimePoint now = link.station.get_time();
  std::vector<EncodedMessage> commands;
  for (const StreamHeader& header :
       stream_.make_headers(now, link.get_route(), options, batch.size())) {
    const std::size_t index = commands.size();
    commands.push_back(
        encode_control_message(Command{session_, command_count_ + index, header, batch[index]}));
  }
  SendOptions link_options = options;
  link_options.channel = kControlChannel;
  link_options.subchannel = get_substream_id(options.channel, options.subchannel);
  const SendResult result = link.station.send_batch(
      link.id, std::vector<Payload>{commands.begin(), commands.end()}, link_options);
  if (result) {
    const TimePoint deadline = link.compute_deadline(options);
    for (std::size_t index = 0; index < batch.size(); ++index, ++command_count_) {
      links_[link.id][*result + index] = {get_next_sequence(), advance_token(options.token, index),
                                          deadline};
    }
    stream_.record_batch(link.station.get_time(), link.get_route(), options, batch.size());
    latest_deadline_ = std::max(latest_deadline_, deadline);
    deadlines_.emplace_back(latest_deadline_, command_count_);
  }
  return result;
}

template <typename Range>
std::uint64_t CommandTracker::write_ranges(const Link& link, const Range& range) {
  constexpr bool kIsOutcome = std::is_same_v<Range, OutcomeReport>;
  std::vector<Range> parts;
  auto& commands = links_[link.id];
  const auto end = commands.lower_bound(range.first_send_id + range.count);
  for (auto entry = commands.lower_bound(range.first_send_id); entry != end; ++entry) {
    auto& [send_id, command] = *entry;
    if (kIsOutcome && std::exchange(command.has_outcome, true)) {
      continue;
    }
    if (parts.empty() || parts.back().first_send_id + parts.back().count != send_id ||
        parts.back().first_sequence + parts.back().count != command.sequence ||
        advance_token(parts.back().first_token, parts.back().count) != command.token) {
      Range& part = parts.emplace_back(range);
      part.first_send_id = send_id;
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
  links_.erase(link.id);
}

SequenceNumber CommandTracker::find_first_pending() const {
  SequenceNumber first_sequence = get_next_sequence();
  for (const auto& [link, commands] : links_) {
    const auto pending =
        std::ranges::find_if(commands, [](const auto& entry) { return !entry.second.has_outcome; });
    if (pending != commands.end()) {
      first_sequence = std::min(first_sequence, pending->second.sequence);
    }
  }
  return first_sequence;
}

void CommandTracker::record_pending_commands(const Link& link, bool is_final) {
  const SequenceNumber first_sequence = find_first_pending();
  const PendingCommands commands{get_command_sequence(session_, 0), events_.get_epoch(),
                                 first_sequence, get_next_sequence() - first_sequence, is_final};
  // The first record needs a connection, which names the operator.
  if ((link.is_connected || recorded_commands_) &&
      std::exchange(recorded_commands_, commands) != commands) {
    link.record_event(encode_pending_commands(commands));
  }
}

void CommandTracker::remove_old_commands(TimePoint now) {
  for (auto& [link, commands] : links_) {
    while (!commands.empty() && commands.begin()->second.has_outcome &&
           commands.begin()->second.deadline + kMaxLifetime < now) {
      commands.erase(commands.begin());
    }
  }
}

void CommandTracker::describe_commands(TimePoint now, LeaseRequest& request) {
  for (; !deadlines_.empty() && deadlines_.front().first < now; deadlines_.pop_front()) {
    expired_count_ = deadlines_.front().second;
  }
  request.session = session_;
  request.command_count = command_count_;
  request.state.expired_command_count = expired_count_;
  request.state.progress = stream_.collect_progress(now);
}

}  // namespace mpdgram::takeover
