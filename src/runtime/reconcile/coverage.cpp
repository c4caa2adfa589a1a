#include "runtime/reconcile/coverage.h"

namespace mpdgram::reconcile {

Coverage::Coverage(const SegmentIndex& log_index, bool is_snapshot) : log_index_(log_index) {
  for (std::size_t index = 0; index < log_index.segments.size(); ++index) {
    add_segment(index, is_snapshot);
  }
  for (const auto& [key, connection] : log_index.connections) {
    for (const Role role : kRoles) {
      if (!connection.appearances[role].empty()) {
        add_connection({{role, key.get_key(role)}, key.robot_key, key.epoch},
                       connection.appearances[role]);
      }
    }
  }
}

void Coverage::add_segment(std::size_t index, bool is_snapshot) {
  SegmentState state{.tail = classify_tail(index, is_snapshot), .chain_start = index};
  const auto predecessor = log_index_.segments[index].predecessor;
  if (predecessor && states_[*predecessor].tail != Tail::partial) {
    SegmentState& previous = states_[*predecessor];
    if (is_empty(index) && state.tail == Tail::crashed) {
      previous.tail = Tail::crashed;
    }
    state.chain_start = previous.chain_start;
    state.earlier_crash_count =
        previous.earlier_crash_count + (previous.tail == Tail::crashed ? 1 : 0);
  }
  if (is_empty(index) && state.tail == Tail::crashed) {
    chains_with_empty_end_.insert(state.chain_start);
  } else {
    chains_with_empty_end_.erase(state.chain_start);
  }
  states_.push_back(state);
}

Coverage::Tail Coverage::classify_tail(std::size_t segment_index, bool is_snapshot) const {
  const log::SegmentFile& file = log_index_.segments[segment_index].file;
  if (file.end == log::SegmentEnd::finished) {
    return Tail::finished;
  }
  const bool is_partial = is_snapshot || file.has_writer || file.end == log::SegmentEnd::restored;
  return is_partial ? Tail::partial : Tail::crashed;
}

void Coverage::add_connection(const EpochKey& key, const std::vector<Appearance>& appearances) {
  appearances_[key] = &appearances;
  const std::size_t chain_start = states_[appearances.front().segment_index].chain_start;
  if (is_empty(chain_start) && log_index_.segments[chain_start].name.segment_index == 0) {
    logs_with_empty_start_.insert(std::get<EndpointKey>(key));
  }
  if (chains_with_empty_end_.contains(states_[appearances.back().segment_index].chain_start)) {
    logs_with_empty_end_.insert(std::get<EndpointKey>(key));
  }
}

std::vector<SequenceInterval> Coverage::get_covered_sequences(const ConnectionKey& key,
                                                              Role receiver) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  const std::vector<Appearance>& appearances = connection.appearances[receiver];
  if (appearances.empty()) {
    const bool is_lost =
        is_lost_in_crash({{receiver, key.get_key(receiver)}, key.robot_key, key.epoch});
    return {is_lost ? SequenceInterval{0, log::kSequenceLimit} : SequenceInterval{}};
  }
  // Deliveries are logged in order, so consecutive segments cover all between their first and last.
  std::vector<SequenceInterval> intervals;
  const Appearance* previous = nullptr;
  for (const Appearance& appearance : appearances) {
    if (previous == nullptr || !is_successor(previous->segment_index, appearance.segment_index)) {
      intervals.emplace_back();
    }
    intervals.back().extend_to(appearance.delivered);
    previous = &appearance;
  }
  if (is_opening(appearances.front())) {
    intervals.front().first = 0;
  }
  if (connection.first_undelivered[receiver] ||
      states_[appearances.back().segment_index].tail == Tail::crashed) {
    intervals.back().end = log::kSequenceLimit;
  }
  return intervals;
}

bool Coverage::is_empty(std::size_t segment_index) const {
  return !log_index_.segments[segment_index].file.header;
}

bool Coverage::is_opening(const Appearance& appearance) const {
  const InputSegment& segment = log_index_.segments[appearance.segment_index];
  return !appearance.is_repeated ||
         states_[appearance.segment_index].chain_start != appearance.segment_index ||
         (segment.name.segment_index == 0 && appearance.delivered.empty());
}

bool Coverage::is_successor(std::size_t earlier_index, std::size_t later_index) const {
  // Two segments of one connection have one writer, even if they are in different directories.
  return states_[earlier_index].chain_start == states_[later_index].chain_start ||
         (states_[earlier_index].tail == Tail::finished &&
          log_index_.segments[earlier_index].name.segment_index + 1 ==
              log_index_.segments[later_index].name.segment_index);
}

bool Coverage::is_lost_in_crash(const EpochKey& key) const {
  // The robot's connections with the next lower and higher epochs locate this one in the log.
  const auto& [endpoint, robot_key, epoch] = key;
  const auto first = appearances_.lower_bound({endpoint, robot_key, Epoch{}});
  const auto end = appearances_.upper_bound({endpoint, robot_key, Epoch{~std::uint64_t{0}}});
  const auto next = appearances_.lower_bound(key);
  if (next == first || next == end) {
    return (next == first && logs_with_empty_start_.contains(endpoint)) ||
           (next == end && logs_with_empty_end_.contains(endpoint));
  }
  const SegmentState& before = states_[std::prev(next)->second->back().segment_index];
  const SegmentState& after = states_[next->second->front().segment_index];
  return before.chain_start == after.chain_start &&
         before.earlier_crash_count < after.earlier_crash_count;
}

}  // namespace mpdgram::reconcile
