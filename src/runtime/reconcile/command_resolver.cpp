#include "runtime/reconcile/command_resolver.h"

#include <algorithm>

namespace mpdgram::reconcile {
namespace {

/// More than an operator sends after its last commit.
constexpr std::uint64_t kMaxUnloggedCount = std::uint64_t{1} << 24U;

/// If each link has its own log, a crash may have lost the CommandRange of one that was left less
/// than an outcome's timeout and a commit ago. Extends `range` to that link's pending commands.
void add_commands_of_recent_links(const TakeoverIndex& takeover, ResolvedRange& range) {
  constexpr std::chrono::seconds kMaxRecordDelay{6};
  for (const auto& [gateway_key, link] : takeover.links) {
    const auto& [first_sequence, time] = link;
    if (first_sequence < range.first_sequence && time + kMaxRecordDelay > takeover.time) {
      range.count += range.first_sequence - first_sequence;
      range.first_sequence = first_sequence;
    }
  }
}

}  // namespace

CommandResolver::CommandResolver(const SegmentIndex& log_index, const Coverage& coverage,
                                 FindingVisitor visitor)
    : log_index_(log_index), visitor_(std::move(visitor)) {
  for (const auto& [start, takeover] : log_index.takeovers) {
    if (takeover.connection) {
      Finding& finding =
          pending_findings_.emplace_back(make_finding(log_index, *takeover.connection));
      finding.connection.epoch = takeover.commands.epoch;
      finding.range = {.first_sequence = takeover.commands.first_sequence,
                       .count = takeover.commands.count};
      if (coverage.ends_in_crash(*takeover.connection, Role::robot)) {
        add_commands_of_recent_links(takeover, finding.range);
        if (!takeover.commands.is_final) {
          crashed_takeovers_.insert(finding.range.first_sequence);
        }
      } else if (coverage.outlasts_log(*takeover.connection, Role::robot)) {
        finding.range.resolution = Resolution::received;
      }
      pending_sequences_ += get_interval(finding, kMaxUnloggedCount);
    }
  }
  for (const UnmatchedCommands& commands : log_index.unmatched_commands) {
    unmatched_sequences_ += make_interval(commands.range.first_sequence, commands.range.count);
  }
}

void CommandResolver::add_finding(const Finding& finding) {
  unmatched_sequences_ -= get_interval(finding);
  pending_sequences_ -= get_interval(finding);
  if (finding.range.resolution != Resolution::indeterminate) {
    visitor_(finding);
    return;
  }
  deferred_findings_.push_back(finding);
  if (deferred_findings_.size() == kMaxDeferredCount) {
    resolve_deferred_findings();
  }
}

void CommandResolver::add_unmatched_findings() {
  for (auto [range, connection] : log_index_.unmatched_commands) {
    if (const auto start = log_index_.find_takeover_start(range.first_sequence);
        !connection && start) {
      connection = log_index_.takeovers.at(*start).connection;
    }
    if (!connection) {
      continue;  // Nothing names the operator.
    }
    Finding finding = make_finding(log_index_, *connection);
    finding.connection.epoch = range.epoch;
    for (const auto& sequences :
         select_sequences(unmatched_sequences_, make_interval(range.first_sequence, range.count))) {
      finding.range = {Resolution::indeterminate, boost::icl::first(sequences),
                       boost::icl::length(sequences)};
      add_finding(finding);
    }
  }
}

void CommandResolver::finish_findings() {
  add_unmatched_findings();
  resolve_deferred_findings();
  const Settlements settlements = read_settlements(pending_sequences_);
  for (const Finding& finding : pending_findings_) {
    const SequenceSet sequences = pending_sequences_ & get_interval(finding, kMaxUnloggedCount);
    if (crashed_takeovers_.contains(finding.range.first_sequence)) {
      report_open_end(finding, sequences, settlements);
    } else {
      report_findings(finding, sequences, settlements);
    }
  }
}

void CommandResolver::report_open_end(Finding finding, const SequenceSet& sequences,
                                      const Settlements& settlements) const {
  ResolvedRange& range = finding.range;
  // Every command before the last one that a log has was sent.
  if (const SequenceSet rest =
          sequences - settlements.delivered - settlements.forwarded - settlements.gaps;
      !rest.empty()) {
    range.count = std::max(range.count,
                           boost::icl::first(*rest.rbegin()) - std::uint64_t{range.first_sequence});
  }
  report_findings(finding, sequences, settlements);
  range = {Resolution::indeterminate, range.first_sequence + range.count};
  visitor_(finding);
}

void CommandResolver::resolve_deferred_findings() {
  SequenceSet sequences;
  for (const Finding& finding : deferred_findings_) {
    sequences += get_interval(finding);
  }
  const Settlements settlements = read_settlements(sequences);
  for (const Finding& finding : std::exchange(deferred_findings_, {})) {
    report_findings(finding, SequenceSet{get_interval(finding)}, settlements);
  }
}

CommandResolver::Settlements CommandResolver::read_settlements(const SequenceSet& sequences) const {
  Settlements settlements;
  if (sequences.empty()) {
    return settlements;
  }
  const auto add_commit = [&](const log::Commit& commit) {
    for (const EventRecord& record : commit.batch.events) {
      if (const auto commands = decode_settled_commands(record)) {
        SequenceSet& unconfirmed =
            commands->kind == RangeKind::gap ? settlements.gaps : settlements.forwarded;
        (commands->kind == RangeKind::delivered ? settlements.delivered : unconfirmed) +=
            select_sequences(sequences, make_interval(commands->first_sequence, commands->count));
      }
    }
  };
  for (const std::size_t index : log_index_.command_segment_indexes) {
    // The commands of a segment that has been deleted since stay indeterminate.
    std::ignore = log::read_segment(log_index_.segments[index].file, add_commit);
  }
  settlements.forwarded -= settlements.delivered;
  settlements.gaps -= settlements.delivered + settlements.forwarded;
  return settlements;
}

void CommandResolver::report_findings(const Finding& finding, const SequenceSet& sequences,
                                      const Settlements& settlements) const {
  const SequenceSet delivered = settlements.delivered & sequences;
  const SequenceSet forwarded = settlements.forwarded & sequences;
  const SequenceSet gaps = settlements.gaps & sequences;
  const bool is_received = finding.range.resolution == Resolution::received;
  split_by_resolution(finding,
                      {{is_received ? Resolution::received : Resolution::delivered, delivered},
                       {Resolution::forwarded, forwarded},
                       {Resolution::not_delivered, gaps},
                       {Resolution::indeterminate,
                        (sequences & get_interval(finding)) - delivered - forwarded - gaps}},
                      visitor_);
}

}  // namespace mpdgram::reconcile
