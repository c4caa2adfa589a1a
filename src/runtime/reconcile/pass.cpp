#include "runtime/reconcile/pass.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "base/logged_send_id.h"
#include "runtime/io/parallel.h"

namespace mpdgram::reconcile {

Pass::Pass(const SegmentIndex& log_index, const Coverage& coverage, const PassPlan& plan)
    : log_index_(log_index) {
  for (const Window& window : plan.windows) {
    connections_[*window.key].window_indexes[window.sender].push_back(windows_.size());
    windows_.push_back({&window});
  }
  std::vector<std::size_t> read_order;
  for (const std::size_t segment_index : plan.segment_indexes) {
    read_order.push_back(segments_.size());
    segments_.push_back({segment_index});
  }
  // The largest segments start first, so that no thread is left with one at the end.
  std::ranges::sort(read_order, std::greater{}, [&](std::size_t index) {
    return log_index.segments[segments_[index].segment_index].file.size;
  });
  run_in_parallel(read_order.size(),
                  [&](std::size_t index) { read_segment(segments_[read_order[index]]); });
  for (SegmentRecords& segment : segments_) {
    for (auto& [window_index, part] : std::exchange(segment.parts, {})) {
      windows_[window_index].parts.push_back(std::move(part));
    }
  }
  index_commands();
  run_in_parallel(windows_.size(),
                  [&](std::size_t index) { resolve_window(windows_[index], coverage); });
}

Pass::OpenConnection Pass::open_connection(const ConnectionOpenedRecord& record,
                                           SegmentRecords& segment) {
  const auto entry = connections_.find(make_connection_key(record));
  if (entry == connections_.end()) {
    return {};
  }
  OpenConnection connection{&entry->second};
  for (const Role sender : kRoles) {
    for (const std::size_t index : entry->second.window_indexes[sender]) {
      const DirectionJoin empty_part{windows_[index].window->sequences, {}};
      connection.parts[sender].push_back(&segment.parts.emplace(index, empty_part).first->second);
    }
  }
  return connection;
}

void Pass::read_segment(SegmentRecords& segment) {
  absl::flat_hash_map<ConnectionId, OpenConnection> connections_by_id;
  const log::SegmentFile& file = log_index_.segments[segment.segment_index].file;
  const auto damage = log::read_segment(file, [&](const log::Commit& commit) {
    for (const EventRecord& record : commit.batch.events) {
      if (const auto range = decode_command_range(record)) {
        segment.commands.push_back(*range);
      }
    }
    for (const ConnectionOpenedRecord& record : commit.batch.opened) {
      connections_by_id[record.connection_id] = open_connection(record, segment);
    }
    for (const RangeRecord& record : commit.batch.ranges) {
      const Role sender = get_sender(file.header->role, record.kind);
      for (DirectionJoin* part : connections_by_id[record.connection_id].parts[sender]) {
        part->add_record(get_log_time(commit), record);
      }
    }
  });
  for (const auto& [connection_id, connection] : connections_by_id) {
    if (connection.joins != nullptr) {
      segment.connections.insert(connection.joins);
    }
  }
  if (!damage) {
    segment.error = damage.error();
  }
}

void Pass::add_commands(const SegmentRecords& records) {
  if (records.commands.empty()) {
    return;
  }
  for (ConnectionJoins* connection : records.connections) {
    CommandIndex& index =
        connection->commands ? *connection->commands : connection->commands.emplace();
    for (const CommandRange& range : records.commands) {
      index.add_range(range);
    }
  }
}

void Pass::index_commands() {
  std::map<SequenceNumber, SegmentRecords> takeovers;
  for (const SegmentRecords& segment : segments_) {
    // A segment is of one endpoint and one run, so its connections have distinct SendId values.
    add_commands(segment);
    const auto start = log_index_.takeover_starts.find(segment.segment_index);
    if (start == log_index_.takeover_starts.end()) {
      continue;
    }
    // A client's SendId is unique in its takeover, so its range applies to every segment of that.
    for (const SequenceNumber takeover_start : start->second) {
      takeovers[takeover_start].connections.insert(segment.connections.begin(),
                                                   segment.connections.end());
    }
    for (const CommandRange& range : segment.commands) {
      const auto takeover_start = log_index_.find_takeover_start(range.first_sequence);
      if (const auto id = decode_logged_send_id(range.first_logged_id);
          takeover_start && id && id->client != DaemonSendId::kNoClient) {
        takeovers[*takeover_start].commands.push_back(range);
      }
    }
  }
  for (const auto& [start, takeover] : takeovers) {
    add_commands(takeover);
  }
}

void Pass::resolve_window(WindowJoin& join, const Coverage& coverage) const {
  const auto& [key, sender, sequences] = *join.window;
  const Role receiver = get_peer_role(sender);
  const ConnectionIndex& connection = log_index_.connections.at(*key);
  DirectionJoin records{sequences, coverage.get_covered_sequences(*key, receiver)};
  if (const auto first = connection.first_undelivered[receiver]) {
    records.set_first_undelivered(*first);
  }
  for (const SequenceInterval& sends : coverage.get_logged_sends(*key, sender)) {
    records.add_transmissions(sends);
  }
  for (const DirectionJoin& part : std::exchange(join.parts, {})) {
    records.add_records(part);
  }
  for (const Appearance& appearance : connection.appearances[receiver]) {
    const auto segment = std::ranges::lower_bound(segments_, appearance.segment_index, {},
                                                  &SegmentRecords::segment_index);
    if (segment != segments_.end() && segment->segment_index == appearance.segment_index &&
        segment->error) {
      records.discard_coverage();
    }
  }
  join.ranges = records.resolve_ranges();
}

std::vector<Error> Pass::list_errors() const {
  std::vector<Error> errors;
  for (const SegmentRecords& segment : segments_) {
    if (segment.error) {
      errors.push_back(*segment.error);
    }
  }
  return errors;
}

void Pass::report_findings(const FindingVisitor& report_finding, CommandResolver& resolver) const {
  const FindingVisitor report_command = std::bind_front(&CommandResolver::add_finding, &resolver);
  for (const auto& [key, connection] : connections_) {
    Finding finding = make_finding(log_index_, key);
    for (const Role sender : kRoles) {
      finding.sender = sender;
      for (const std::size_t index : connection.window_indexes[sender]) {
        for (const ResolvedRange& range : windows_[index].ranges) {
          finding.range = range;
          if (connection.commands && sender == Role::robot) {
            connection.commands->split_finding(finding, report_finding, report_command);
          } else {
            report_finding(finding);
          }
        }
      }
    }
  }
}

}  // namespace mpdgram::reconcile
