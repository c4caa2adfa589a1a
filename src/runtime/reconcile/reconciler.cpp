#include "runtime/reconcile/reconciler.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "base/logged_send_id.h"
#include "runtime/reconcile/command_index.h"
#include "runtime/reconcile/command_resolver.h"
#include "runtime/reconcile/coverage.h"
#include "runtime/reconcile/direction_join.h"
#include "runtime/reconcile/pass_plan.h"
#include "runtime/reconcile/relay_resolver.h"
#include "runtime/reconcile/send_id_translator.h"

namespace mpdgram::reconcile {
namespace {

/// Reports what the crashed `sender` may have sent after the last datagram that either log has.
void report_open_end(const SegmentIndex& log_index, const Coverage& coverage,
                     const ConnectionKey& key, Role sender, const FindingVisitor& visitor) {
  const ConnectionIndex& connection = log_index.connections.at(key);
  const Role receiver = get_peer_role(sender);
  const std::optional<SequenceNumber> first_undelivered = connection.first_undelivered[receiver];
  SequenceNumber end = std::max(connection.find_logged_end(sender, sender),
                                connection.find_logged_end(receiver, sender));
  Finding finding = make_finding(log_index, key);
  finding.sender = sender;
  if (first_undelivered && *first_undelivered > end) {
    finding.range = {Resolution::indeterminate, end, *first_undelivered - end};
    if (const auto sends = coverage.get_logged_sends(key, sender);
        !sends.empty() && sends.back().end == log::kSequenceLimit) {
      visitor(finding);
    }
    end = *first_undelivered;
  }
  finding.range = {first_undelivered ? Resolution::not_delivered : Resolution::indeterminate, end};
  visitor(finding);
}

/// Joins the records of the windows of one PassPlan.
class Pass {
 public:
  Pass(const SegmentIndex& log_index, const Coverage& coverage, std::span<const Window> windows)
      : log_index_(log_index) {
    for (const Window& window : windows) {
      const Role receiver = get_peer_role(window.sender);
      DirectionJoin& join = joins_[*window.key][window.sender].emplace_back(
          window.sequences, coverage.get_covered_sequences(*window.key, receiver));
      if (const auto first = log_index.connections.at(*window.key).first_undelivered[receiver]) {
        join.set_first_undelivered(*first);
      }
      for (const SequenceInterval& sequences :
           coverage.get_logged_sends(*window.key, window.sender)) {
        join.add_transmissions(sequences);
      }
    }
  }

  void read_segments(const std::set<std::size_t>& segment_indexes, SkippedInput& skipped) {
    for (const std::size_t segment_index : segment_indexes) {
      const log::SegmentFile& file = log_index_.segments[segment_index].file;
      joins_by_id_.clear();
      const auto damage = log::read_segment(
          file, [&](const log::Commit& commit) { add_commit(file.header->role, commit); });
      collect_takeover_commands(segment_index);
      index_segment_commands();
      if (!damage) {
        skipped.add_segment_error(damage.error());
        discard_coverage(segment_index, file.header->role);
      }
    }
    for (const auto& [start, takeover] : std::exchange(takeovers_, {})) {
      for (const JoinsBySender* joins : takeover.joins) {
        std::ranges::for_each(takeover.ranges,
                              std::bind_front(&CommandIndex::add_range, &commands_[joins]));
      }
    }
  }

  void resolve_windows(const FindingVisitor& report_finding, CommandResolver& resolver) const {
    const auto report_command = std::bind_front(&CommandResolver::add_finding, &resolver);
    for (const auto& [key, joins] : joins_) {
      Finding finding = make_finding(log_index_, key);
      const auto commands = commands_.find(&joins);
      const auto report_range = [&](const ResolvedRange& range) {
        finding.range = range;
        if (commands != commands_.end() && finding.sender == Role::robot) {
          commands->second.split_finding(finding, report_finding, report_command);
        } else {
          report_finding(finding);
        }
      };
      for (const Role sender : kRoles) {
        finding.sender = sender;
        for (const DirectionJoin& join : joins[sender]) {
          join.resolve_ranges(report_range);
        }
      }
    }
  }

 private:
  using JoinsBySender = PerRole<std::vector<DirectionJoin>>;

  struct TakeoverCommands {
    std::set<const JoinsBySender*> joins;
    std::vector<CommandRange> ranges;
  };

  /// A client's SendId is unique in its takeover, so its range applies to every segment of that.
  void collect_takeover_commands(std::size_t segment_index) {
    const auto start = log_index_.takeover_starts.find(segment_index);
    if (start == log_index_.takeover_starts.end()) {
      return;
    }
    TakeoverCommands& takeover = takeovers_[start->second];
    for (const auto& [connection_id, joins] : joins_by_id_) {
      takeover.joins.insert(joins);
    }
    for (const CommandRange& range : segment_commands_) {
      if (const auto id = decode_logged_send_id(range.first_logged_id);
          id && id->client != DaemonSendId::kNoClient) {
        takeover.ranges.push_back(range);
      }
    }
  }

  void discard_coverage(std::size_t segment_index, Role writer) {
    for (auto& [key, joins] : joins_) {
      if (std::ranges::count(log_index_.connections.at(key).appearances[writer], segment_index,
                             &Appearance::segment_index) > 0) {
        std::ranges::for_each(joins[get_peer_role(writer)], &DirectionJoin::discard_coverage);
      }
    }
  }

  /// A segment is of one endpoint and one run, so its connections have distinct SendId values.
  void index_segment_commands() {
    for (const CommandRange& range : std::exchange(segment_commands_, {})) {
      for (const auto& [connection_id, joins] : joins_by_id_) {
        commands_[joins].add_range(range);
      }
    }
  }

  void add_commit(Role writer, const log::Commit& commit) {
    for (const EventRecord& record : commit.batch.events) {
      if (const auto range = decode_command_range(record)) {
        segment_commands_.push_back(*range);
      }
    }
    for (const auto& record : commit.batch.opened) {
      joins_by_id_.erase(record.connection_id);
      if (const auto entry = joins_.find(make_connection_key(record)); entry != joins_.end()) {
        joins_by_id_[record.connection_id] = &entry->second;
      }
    }
    for (const auto& record : commit.batch.ranges) {
      if (const auto entry = joins_by_id_.find(record.connection_id); entry != joins_by_id_.end()) {
        for (DirectionJoin& join : (*entry->second)[get_sender(writer, record.kind)]) {
          join.add_record(get_log_time(commit), record);
        }
      }
    }
  }

  const SegmentIndex& log_index_;
  std::map<ConnectionKey, JoinsBySender> joins_;
  std::unordered_map<ConnectionId, JoinsBySender*> joins_by_id_;  ///< For the current segment.
  std::vector<CommandRange> segment_commands_;
  std::map<SequenceNumber, TakeoverCommands> takeovers_;
  std::unordered_map<const JoinsBySender*, CommandIndex> commands_;
};

}  // namespace

std::uint64_t count_contradictions(const ResolutionCounts& counts) {
  return std::accumulate(counts.begin() + static_cast<std::size_t>(kFirstContradiction),
                         counts.end(), std::uint64_t{0});
}

ResolutionCounts reconcile_logs(SegmentIndex& log_index, const ReconcileOptions& options,
                                const FindingVisitor& visitor) {
  ResolutionCounts counts{};
  const Coverage coverage{log_index, options.is_snapshot};
  SendIdTranslator translator{log_index, coverage, visitor};
  const auto count_finding = [&](const Finding& finding) {
    counts[static_cast<std::size_t>(finding.range.resolution)] += finding.range.count;
    if (finding.range.resolution != Resolution::confirmed) {
      translator.add_finding(finding);
    }
  };
  RelayResolver relay_resolver{log_index, count_finding};
  const FindingVisitor report_finding =
      std::bind_front(&RelayResolver::add_finding, &relay_resolver);
  CommandResolver resolver{log_index, coverage, report_finding};
  for (const PassPlan& plan : plan_passes(log_index, options.max_interval_count)) {
    Pass pass{log_index, coverage, plan.windows};
    pass.read_segments(plan.segment_indexes, log_index.input.skipped);
    pass.resolve_windows(report_finding, resolver);
  }
  for (const auto& [key, connection] : log_index.connections) {
    for (const Role sender : kRoles) {
      if (coverage.has_open_end(key, sender)) {
        report_open_end(log_index, coverage, key, sender, report_finding);
      }
    }
  }
  for (const auto& [key, commands] : log_index.refused_commands) {
    Finding finding = make_finding(log_index, key);
    finding.connection.epoch = commands.epoch;
    finding.range = {Resolution::not_delivered, commands.first_sequence, commands.count,
                     commands.first_logged_id};
    resolver.add_finding(finding);
  }
  resolver.finish_findings();
  relay_resolver.flush_findings();
  translator.flush_findings();
  return counts;
}

}  // namespace mpdgram::reconcile
