// Each direction of each connection is cut into windows of sequence numbers that fit the memory
// limit. A pass takes as many windows as fit, and reads only the segments that mention them.

#include "runtime/reconcile/reconciler.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <unordered_map>

#include "runtime/reconcile/direction_join.h"

namespace mpdgram::reconcile {
namespace {

struct Window {
  const ConnectionKey* key = nullptr;
  Role sender = Role::robot;
  SequenceInterval sequences;
};

std::vector<std::vector<Window>> plan_passes(const Survey& survey, std::uint64_t max_intervals) {
  std::vector<std::vector<Window>> passes(1);
  std::uint64_t pass_intervals = 0;
  for (const auto& [key, connection] : survey.connections) {
    for (const Role sender : kRoles) {
      const DirectionSurvey& direction = connection.sent_by[sender];
      const std::uint64_t window_count = direction.interval_count / max_intervals + 1;
      const std::uint64_t window_size = direction.end_sequence / window_count + 1;
      const std::uint64_t window_intervals = direction.interval_count / window_count + 1;
      for (SequenceNumber first = 0; first < direction.end_sequence; first += window_size) {
        if (pass_intervals + window_intervals > max_intervals) {
          passes.emplace_back();
          pass_intervals = 0;
        }
        passes.back().push_back({&key, sender, {first, first + window_size}});
        pass_intervals += window_intervals;
      }
    }
  }
  return passes;
}

/// Returns the sequence numbers about which the inputs hold all that the receiver logged.
SequenceInterval get_covered_sequences(const Survey& survey, const ReconcileOptions& options,
                                       const Window& window) {
  const Role receiver = get_peer_role(window.sender);
  const auto entry = survey.endpoints[receiver].find(window.key->get_key(receiver));
  if (entry == survey.endpoints[receiver].end()) {
    return {};
  }
  const EndpointSurvey& endpoint = entry->second;
  const DirectionSurvey& direction = survey.connections.at(*window.key).sent_by[window.sender];
  const bool may_grow =
      (endpoint.has_writer || options.is_snapshot) && !direction.first_undelivered;
  return {endpoint.lacks_oldest_segments ? direction.first_received : SequenceNumber{},
          may_grow ? direction.end_received : log::kSequenceLimit};
}

class Pass {
 public:
  Pass(const Survey& survey, const ReconcileOptions& options, std::span<const Window> windows)
      : survey_(survey) {
    for (const Window& window : windows) {
      const ConnectionSurvey& connection = survey.connections.at(*window.key);
      segment_indexes_.insert(connection.segment_indexes.begin(), connection.segment_indexes.end());
      DirectionJoin& join = joins_[*window.key][window.sender].emplace_back(
          window.sequences, get_covered_sequences(survey, options, window));
      if (const auto first = connection.sent_by[window.sender].first_undelivered) {
        join.add_record({}, {.kind = RangeKind::gap,
                             .first_sequence = *first,
                             .count = log::kSequenceLimit - *first});
      }
    }
  }

  Result<void> read_segments() {
    for (const std::size_t segment_index : segment_indexes_) {
      const log::SegmentFile& file = survey_.segments[segment_index];
      joins_by_id_.clear();
      const auto damage = log::read_segment(
          file, [&](const log::Commit& commit) { add_commit(file.header->role, commit); });
      if (!damage) {
        return tl::unexpected{damage.error()};
      }
    }
    return {};
  }

  void resolve_windows(ResolutionCounts& counts, const FindingVisitor& visitor) const {
    for (const auto& [key, joins] : joins_) {
      Finding finding{.connection = key, .names = survey_.connections.at(key).names};
      for (const Role role : kRoles) {
        if (finding.names[role].empty()) {
          finding.names[role] = to_string(key.get_key(role));
        }
      }
      const auto report_range = [&](ResolvedRange range) {
        const Role sender = finding.sender;
        if (range.resolution == Resolution::delivered &&
            !survey_.endpoints[sender].contains(finding.connection.get_key(sender))) {
          range.resolution = Resolution::received;
        }
        counts[static_cast<std::size_t>(range.resolution)] += range.count;
        finding.range = range;
        if (range.resolution != Resolution::confirmed) {
          visitor(finding);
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

  void add_commit(Role writer, const log::Commit& commit) {
    for (const auto& record : commit.batch.opened) {
      joins_by_id_.erase(record.connection_id);
      if (const auto entry = joins_.find(make_connection_key(record)); entry != joins_.end()) {
        joins_by_id_[record.connection_id] = &entry->second;
      }
    }
    for (const auto& record : commit.batch.ranges) {
      if (const auto entry = joins_by_id_.find(record.connection_id); entry != joins_by_id_.end()) {
        for (DirectionJoin& join : (*entry->second)[get_sender(writer, record.kind)]) {
          join.add_record(commit.time, record);
        }
      }
    }
  }

  const Survey& survey_;
  std::set<std::size_t> segment_indexes_;
  std::map<ConnectionKey, JoinsBySender> joins_;
  std::unordered_map<ConnectionId, JoinsBySender*> joins_by_id_;  ///< For the current segment.
};

}  // namespace

std::uint64_t count_contradictions(const ResolutionCounts& counts) {
  return std::accumulate(counts.begin() + static_cast<std::size_t>(kFirstContradiction),
                         counts.end(), std::uint64_t{0});
}

Result<ResolutionCounts> reconcile_logs(const Survey& survey, const ReconcileOptions& options,
                                        const FindingVisitor& visitor) {
  ResolutionCounts counts{};
  for (const auto& windows : plan_passes(survey, options.max_interval_count)) {
    Pass pass{survey, options, windows};
    if (const auto result = pass.read_segments(); !result) {
      return tl::unexpected{result.error()};
    }
    pass.resolve_windows(counts, visitor);
  }
  return counts;
}

}  // namespace mpdgram::reconcile
