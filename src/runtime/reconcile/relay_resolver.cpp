#include "runtime/reconcile/relay_resolver.h"

namespace mpdgram::reconcile {
namespace {

/// Returns the robot's numbers of those datagrams of `range` that have `target_sequences`.
SequenceSet map_to_source(const RelayedRange& range, const SequenceSet& target_sequences) {
  SequenceSet sequences;
  for (const auto& part : select_sequences(
           target_sequences, make_interval(range.target.first_sequence, range.count))) {
    const std::uint64_t offset =
        boost::icl::first(part) - std::uint64_t{range.target.first_sequence};
    sequences += make_interval(range.source.first_sequence + offset, boost::icl::length(part));
  }
  return sequences;
}

}  // namespace

void RelayResolver::add_finding(const Finding& finding) {
  if (finding.range.resolution != Resolution::indeterminate || finding.sender != Role::robot ||
      finding.range.count == 0 ||
      !log_index_.relay_segment_indexes.contains(make_leg_key(log_index_, finding.connection))) {
    visitor_(finding);
    return;
  }
  deferred_findings_.push_back(finding);
  if (deferred_findings_.size() == kMaxDeferredCount) {
    flush_findings();
  }
}

void RelayResolver::flush_findings() {
  Legs sources;
  for (const Finding& finding : deferred_findings_) {
    sources[make_leg_key(log_index_, finding.connection)].sequences += get_interval(finding);
  }
  const auto ranges = read_ranges(sources);
  Legs targets;
  for (const auto& [gateway_key, range] : ranges) {
    targets[make_leg_key(gateway_key, range.target)].sequences +=
        make_interval(range.target.first_sequence, range.count);
  }
  std::set<LegKey> found_targets;
  for (const auto& [key, connection] : log_index_.connections) {
    const auto target = targets.find(make_leg_key(log_index_, key));
    if (target == targets.end()) {
      continue;
    }
    if (found_targets.insert(target->first).second) {
      read_receipts(key, target->second);
    } else {
      target->second = {};  // A range does not tell two connections with one epoch apart.
    }
  }
  for (const auto& [gateway_key, range] : ranges) {
    const LegRecords& target = targets.at(make_leg_key(gateway_key, range.target));
    LegRecords& source = sources.at(make_leg_key(gateway_key, range.source));
    source.delivered += map_to_source(range, target.delivered);
    source.forwarded += map_to_source(range, target.forwarded);
    if (range.is_only_copy) {
      source.undelivered += map_to_source(range, target.undelivered);
    }
  }
  for (const Finding& finding : std::exchange(deferred_findings_, {})) {
    report_parts(finding, sources.at(make_leg_key(log_index_, finding.connection)));
  }
}

std::vector<std::pair<PublicKey, RelayedRange>> RelayResolver::read_ranges(
    const Legs& sources) const {
  std::map<std::size_t, PublicKey> gateway_keys;  // By segment index.
  for (const auto& [key, source] : sources) {
    for (const std::size_t index : log_index_.relay_segment_indexes.at(key)) {
      gateway_keys[index] = std::get<PublicKey>(key);
    }
  }
  std::vector<std::pair<PublicKey, RelayedRange>> ranges;
  for (const auto& entry : gateway_keys) {
    const auto add_commit = [&](const log::Commit& commit) {
      for (const EventRecord& record : commit.batch.events) {
        const auto range = decode_relayed_range(record);
        if (!range) {
          continue;
        }
        const auto source = sources.find(make_leg_key(entry.second, range->source));
        if (source != sources.end() &&
            boost::icl::intersects(source->second.sequences,
                                   make_interval(range->source.first_sequence, range->count))) {
          ranges.emplace_back(entry.second, *range);
        }
      }
    };
    // The datagrams of a segment that has been deleted since stay indeterminate.
    std::ignore = log::read_segment(log_index_.segments[entry.first].file, add_commit);
  }
  return ranges;
}

void RelayResolver::read_receipts(const ConnectionKey& key, LegRecords& leg) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  const auto add_commit = [&](const log::Commit& commit) {
    for (const RangeRecord& record : commit.batch.ranges) {
      if (record.connection_id == key.connection_id &&
          get_sender(Role::robot, record.kind) == Role::gateway) {
        SequenceSet& unconfirmed = record.kind == RangeKind::gap ? leg.undelivered : leg.forwarded;
        (record.kind == RangeKind::delivered ? leg.delivered : unconfirmed) +=
            select_sequences(leg.sequences, make_interval(record.first_sequence, record.count));
      }
    }
  };
  for (const Appearance& appearance : connection.appearances[Role::robot]) {
    std::ignore = log::read_segment(log_index_.segments[appearance.segment_index].file, add_commit);
  }
  if (const auto first = connection.first_undelivered[Role::robot]) {
    leg.undelivered +=
        select_sequences(leg.sequences, make_interval(*first, std::uint64_t{log::kSequenceLimit}));
  }
}

void RelayResolver::report_parts(const Finding& finding, const LegRecords& source) const {
  const SequenceSet sequences{get_interval(finding)};
  const SequenceSet delivered = select_sequences(source.delivered, get_interval(finding));
  const SequenceSet forwarded =
      select_sequences(source.forwarded, get_interval(finding)) - delivered;
  const SequenceSet undelivered =
      select_sequences(source.undelivered, get_interval(finding)) - delivered - forwarded;
  split_by_resolution(
      finding,
      {{Resolution::delivered, delivered},
       {Resolution::forwarded, forwarded},
       {Resolution::not_delivered, undelivered},
       {Resolution::indeterminate, sequences - delivered - forwarded - undelivered}},
      visitor_);
}

}  // namespace mpdgram::reconcile
