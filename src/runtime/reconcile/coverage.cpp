#include "runtime/reconcile/coverage.h"

#include <functional>

namespace mpdgram::reconcile {
namespace {

/// The first log format whose daemons have an ipc::TransmissionTable. The clients of earlier ones
/// got no sequence numbers after a crash.
constexpr std::uint16_t kTransmissionTableVersion = 3;

}  // namespace

Coverage::Coverage(const SegmentIndex& log_index, bool is_snapshot)
    : log_index_(log_index), is_snapshot_(is_snapshot) {
  for (const CorruptRange& range : log_index.input.corrupt_ranges) {
    corrupt_paths_.insert(range.path.string());
  }
  for (const InputSegment& segment : log_index.segments) {
    if (segment.file.writer) {
      std::ranges::copy(segment.file.writer->list_crashes(),
                        std::inserter(crashed_run_ids_, crashed_run_ids_.end()));
    }
  }
}

Coverage::Tail Coverage::classify_tail(std::size_t segment_index) const {
  using enum log::SegmentEnd;
  const auto& [file, name, predecessor, successor] = log_index_.segments[segment_index];
  if (file.end == finished) {
    return Tail::finished;
  }
  if (file.is_live || file.end == restored || (!file.end && (is_snapshot_ || successor))) {
    return Tail::partial;
  }
  // Without a trailer, a backup of a live segment has the same content as a crash leaves.
  return file.end == interrupted && !is_snapshot_ ? Tail::crashed : Tail::stopped;
}

// A slow copy of a live segment has zeros where later commits went.
bool Coverage::is_corrupt_copy(std::size_t segment_index) const {
  const Tail tail = classify_tail(segment_index);
  return corrupt_paths_.contains(log_index_.segments[segment_index].file.path) &&
         (is_snapshot_ || (tail != Tail::finished && tail != Tail::crashed));
}

bool Coverage::has_damaged_copy(const Appearance& appearance) const {
  const std::size_t index = appearance.segment_index;
  const log::SegmentFile& file = log_index_.segments[index].file;
  const bool has_damage =
      corrupt_paths_.contains(file.path) ||
      (log_index_.input.torn_paths.contains(file.path) && classify_tail(index) == Tail::crashed);
  return is_corrupt_copy(index) || (has_damage && !file.is_original);
}

bool Coverage::is_successor(const Appearance& earlier, const Appearance& later) const {
  return classify_tail(earlier.segment_index) == Tail::finished &&
         log_index_.segments[earlier.segment_index].name.segment_index + 1 ==
             log_index_.segments[later.segment_index].name.segment_index;
}

std::vector<SequenceInterval> Coverage::get_covered_sequences(const ConnectionKey& key,
                                                              Role receiver) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  const std::vector<Appearance>& appearances = connection.appearances[receiver];
  // Another state directory with the same key may have a connection that no segment mentions.
  if (appearances.empty() ||
      std::ranges::any_of(appearances, std::bind_front(&Coverage::has_damaged_copy, this))) {
    return {};
  }
  // Deliveries are logged in order, so consecutive segments cover all between their first and last.
  std::vector<SequenceInterval> intervals;
  const Appearance* previous = nullptr;
  for (const Appearance& appearance : appearances) {
    if (previous == nullptr || !is_successor(*previous, appearance)) {
      intervals.emplace_back();
    }
    intervals.back().extend_to(appearance.delivered);
    previous = &appearance;
  }
  if (!appearances.front().is_repeated) {
    intervals.front().first = 0;
  }
  if (connection.first_undelivered[receiver] ||
      classify_tail(appearances.back().segment_index) == Tail::crashed) {
    intervals.back().end = log::kSequenceLimit;
  }
  return intervals;
}

std::vector<SequenceInterval> Coverage::get_logged_sends(const ConnectionKey& key,
                                                         Role sender) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  std::vector<SequenceInterval> intervals;
  const Appearance* previous = nullptr;
  bool is_continuous = false;  // Whether the inputs have every segment since `logged_end`.
  SequenceNumber logged_end = 0;
  for (const Appearance& appearance : connection.appearances[sender]) {
    if (is_corrupt_copy(appearance.segment_index)) {
      return {};
    }
    is_continuous = previous == nullptr ? !appearance.is_repeated
                                        : is_continuous && is_successor(*previous, appearance);
    if (const SequenceNumber end = appearance.sent_by[sender].sequences.end; end > logged_end) {
      intervals.push_back({is_continuous ? logged_end : appearance.first_sent, end});
      is_continuous = true;
      logged_end = end;
    }
    previous = &appearance;
  }
  if (is_continuous && !outlasts_log(key, sender)) {
    intervals.push_back({logged_end, log::kSequenceLimit});
  }
  return intervals;
}

bool Coverage::has_all_clients(const ConnectionKey& key, Role sender) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  const std::vector<Appearance>& appearances = connection.appearances[sender];
  const auto has_damage = [this](const Appearance& appearance) {
    return corrupt_paths_.contains(log_index_.segments[appearance.segment_index].file.path);
  };
  return connection.first_undelivered[sender] && !connection.has_lost_sends[sender] &&
         !appearances.front().is_repeated && std::ranges::none_of(appearances, has_damage) &&
         std::ranges::adjacent_find(appearances, [this](const auto& earlier, const auto& later) {
           return !is_successor(earlier, later);
         }) == appearances.end();
}

bool Coverage::outlasts_log(const ConnectionKey& key, Role writer) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  if (connection.first_undelivered[writer] || connection.appearances[writer].empty()) {
    return !connection.first_undelivered[writer];
  }
  const std::size_t index = connection.appearances[writer].back().segment_index;
  const Tail tail = classify_tail(index);
  return tail == Tail::finished ? !log_index_.segments[index].successor : tail == Tail::partial;
}

bool Coverage::ends_in_crash(const ConnectionKey& key, Role writer) const {
  const std::size_t index = log_index_.connections.at(key).appearances[writer].back().segment_index;
  const auto& record = log_index_.segments[index].file.writer;
  const Tail tail = classify_tail(index);
  return tail == Tail::crashed || tail == Tail::stopped ||
         (record && crashed_run_ids_.contains(record->run_id));
}

bool Coverage::has_open_end(const ConnectionKey& key, Role sender) const {
  const ConnectionIndex& connection = log_index_.connections.at(key);
  const bool is_logged = !connection.appearances[sender].empty();
  const Role writer = is_logged ? sender : get_peer_role(sender);
  const log::SegmentFile& file =
      log_index_.segments[connection.appearances[writer].back().segment_index].file;
  if (connection.first_undelivered[sender] || is_operator(key, sender) ||
      file.header->version < kTransmissionTableVersion) {
    return false;
  }
  return is_logged ? !outlasts_log(key, sender) || ends_in_crash(key, sender)
                   : log_index_.writer_keys[sender].contains(key.get_key(sender));
}

}  // namespace mpdgram::reconcile
