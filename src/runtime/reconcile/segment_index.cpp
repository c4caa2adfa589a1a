#include "runtime/reconcile/segment_index.h"

#include <algorithm>
#include <unordered_map>

#include <boost/icl/interval_set.hpp>

#include "base/logged_send_id.h"

namespace mpdgram::reconcile {
namespace {

void add_key_alias(SegmentIndex& log_index, const PublicKey& gateway_key,
                   const PublicKey& other_gateway_key) {
  const PublicKey key = log_index.get_canonical_key(gateway_key);
  if (const PublicKey other_key = log_index.get_canonical_key(other_gateway_key);
      key != other_key) {
    log_index.gateway_key_aliases[std::max(key, other_key)] = std::min(key, other_key);
  }
}

/// Adds the commits of one segment to a SegmentIndex.
class SegmentIndexer {
 public:
  SegmentIndexer(SegmentIndex& log_index, std::size_t segment_index)
      : log_index_(log_index),
        segment_index_(segment_index),
        file_(log_index.segments[segment_index].file) {}

  /// `command_ranges` are those of the previous segment, and are replaced with those of this one.
  Result<log::SegmentDamage> read_segment(std::vector<CommandRange>& command_ranges) {
    add_writer();
    auto damage =
        log::read_segment(file_, [this](const log::Commit& commit) { add_commit(commit); });
    bool continues_previous_segment = false;
    for (const auto& [connection_id, cursor] : cursors_) {
      std::vector<Appearance>& appearances = cursor.connection->appearances[file_.header->role];
      appearances.back().has_command_ranges = !command_ranges_.empty();
      continues_previous_segment |=
          appearances.size() > 1 && appearances.end()[-2].segment_index + 1 == segment_index_;
    }
    if (continues_previous_segment) {
      add_refused_commands(command_ranges);
    }
    add_refused_commands(command_ranges_);
    add_unmatched_commands();
    command_ranges = std::exchange(command_ranges_, {});
    return damage;
  }

 private:
  /// Where the latest records of one connection ended.
  struct Cursor {
    ConnectionKey key;
    ConnectionIndex* connection = nullptr;
    std::array<SequenceNumber, kRangeKindCount> end_by_kind{};
    SendId end_send_id = 0;
    LogTime send_time;
    SendIdsByClient* client_send_ids = nullptr;  ///< Null until a client has sent.
  };

  void add_writer() {
    if (!file_.writer) {
      return;
    }
    for (const PublicKey& key : file_.writer->keys) {
      log_index_.writer_keys[file_.header->role].insert(key);
      add_key_alias(log_index_, key, file_.writer->keys.front());
      if (file_.writer->is_operator) {
        log_index_.operator_keys.insert(key);
      }
    }
  }

  void add_commit(const log::Commit& commit) {
    time_ = get_log_time(commit);
    for (const auto& record : commit.batch.opened) {
      add_opened(record);
    }
    for (const auto& record : commit.batch.ranges) {
      if (record.kind == RangeKind::refused) {
        log_index_.input.refused_count += record.count;
        if (file_.header->role == Role::robot) {
          refused_ids_ += make_send_id_interval(record.first_send_id, record.count);
        }
      } else if (const auto entry = cursors_.find(record.connection_id); entry != cursors_.end()) {
        add_range(entry->second, record);
      }
    }
    for (const auto& record : commit.batch.events) {
      add_event(record);
    }
    for (const auto& record : commit.batch.closed) {
      if (const auto entry = cursors_.find(record.connection_id); entry != cursors_.end()) {
        entry->second.connection->first_undelivered[file_.header->role] =
            std::min<SequenceNumber>(record.first_undelivered_sequence, log::kSequenceLimit);
      }
    }
  }

  [[nodiscard]] static boost::icl::discrete_interval<std::uint64_t> make_send_id_interval(
      SendId first_id, std::uint64_t count) {
    return boost::icl::discrete_interval<std::uint64_t>::right_open(
        std::uint64_t{first_id}, std::uint64_t{first_id} + count);
  }

  /// All connections in a segment of an operator are with one gateway, so any names the two ends.
  void add_refused_commands(std::span<const CommandRange> ranges) {
    if (cursors_.empty()) {
      return;
    }
    for (const CommandRange& range : ranges) {
      for (const auto& ids :
           refused_ids_& make_send_id_interval(range.first_send_id, range.count)) {
        const SendId first_id = boost::icl::first(ids);
        const std::uint64_t offset = first_id - range.first_send_id;
        log_index_.refused_commands.emplace_back(
            cursors_.begin()->second.key,
            CommandRange{range.epoch, range.first_sequence + offset, first_id,
                         boost::icl::length(ids), range.first_logged_id + offset});
      }
      // The frame of a failed commit may be readable, and then the next segment repeats `range`.
      refused_ids_ -= make_send_id_interval(range.first_send_id, range.count);
    }
  }

  /// Reads the segment again, so that only an operator's costs the set of its send identifiers.
  void add_unmatched_commands() {
    if (command_ranges_.empty()) {
      return;
    }
    boost::icl::interval_set<std::uint64_t> sent_ids;
    std::ignore = log::read_segment(file_, [&](const log::Commit& commit) {
      for (const RangeRecord& record : commit.batch.ranges) {
        if (record.kind == RangeKind::sent && cursors_.contains(record.connection_id)) {
          sent_ids += make_send_id_interval(record.first_send_id, record.count);
        }
      }
    });
    const auto connection =
        cursors_.empty() ? std::nullopt : std::optional{cursors_.begin()->second.key};
    for (const CommandRange& range : command_ranges_) {
      if (!boost::icl::contains(sent_ids,
                                make_send_id_interval(range.first_logged_id, range.count))) {
        log_index_.unmatched_commands.push_back({range, segment_index_, connection});
      }
    }
  }

  void add_opened(const ConnectionOpenedRecord& record) {
    const Role role = file_.header->role;
    const ConnectionKey key = make_connection_key(record);
    ConnectionIndex& connection = log_index_.connections[key];
    connection.names[get_peer_role(role)] = record.peer_name;
    std::vector<Appearance>& appearances = connection.appearances[role];
    if (appearances.empty() || appearances.back().segment_index != segment_index_) {
      appearances.push_back({segment_index_, record.is_repeated});
    }
    if (role == Role::gateway && !cursors_.empty()) {
      add_key_alias(log_index_, key.gateway_key, cursors_.begin()->second.key.gateway_key);
    }
    // A gateway logs get_qualified_name, which has no slash for a robot.
    if (role == Role::gateway && (record.peer_name.starts_with("operator/") ||
                                  record.peer_name.starts_with("supervisor/"))) {
      log_index_.operator_keys.insert(key.robot_key);
    }
    cursors_[record.connection_id].key = key;
    cursors_[record.connection_id].connection = &connection;
    log_index_.writer_keys[role].insert(key.get_key(role));
  }

  void add_event(const EventRecord& record) {
    const auto cursor = cursors_.find(record.connection_id);
    if (record.kind == EventKind::refusal) {
      log_index_.input.refused_count += record.count;
    } else if (const auto range = decode_command_range(record)) {
      command_ranges_.push_back(*range);
      log_index_.takeover_starts.emplace(segment_index_, range->first_sequence);
    } else if (const auto relayed = decode_relayed_range(record); relayed && !cursors_.empty()) {
      const PublicKey& gateway_key = cursors_.begin()->second.key.gateway_key;
      log_index_.relay_segment_indexes[make_leg_key(gateway_key, relayed->source)].insert(
          segment_index_);
    } else if (record.kind == EventKind::commands && record.subject == log::kClosedSubject &&
               cursor != cursors_.end()) {
      cursor->second.connection->has_lost_sends[file_.header->role] = true;
    } else if (decode_settled_commands(record)) {
      log_index_.command_segment_indexes.insert(segment_index_);
    } else if (const auto commands = decode_pending_commands(record)) {
      add_pending_commands(*commands, record.time,
                           cursor == cursors_.end() ? nullptr : &cursor->second);
    }
  }

  void add_pending_commands(const PendingCommands& commands, WallTime time, const Cursor* cursor) {
    log_index_.takeover_starts[segment_index_] = commands.takeover_start;
    TakeoverIndex& takeover = log_index_.takeovers[commands.takeover_start];
    const bool is_latest =
        std::tie(commands.first_sequence, commands.count, time) >=
        std::tie(takeover.commands.first_sequence, takeover.commands.count, takeover.time);
    if (is_latest) {
      takeover.commands = commands;
      takeover.time = time;
    }
    if (cursor != nullptr && (is_latest || !takeover.connection)) {
      takeover.connection = cursor->key;
    }
    if (!cursors_.empty()) {
      const ConnectionKey& key = cursors_.begin()->second.key;
      log_index_.operator_keys.insert(key.robot_key);
      auto& link = takeover.links[key.gateway_key];
      link = std::max(link, {commands.first_sequence, time});
    }
  }

  void add_range(Cursor& cursor, const RangeRecord& record) const {
    const Role role = file_.header->role;
    Appearance& appearance = cursor.connection->appearances[role].back();
    DirectionIndex& direction = appearance.sent_by[get_sender(role, record.kind)];
    const SequenceInterval sequences{record.first_sequence, record.first_sequence + record.count};
    direction.sequences.extend_to(sequences);
    if (record.kind == RangeKind::delivered) {
      appearance.delivered.extend_to(sequences);
    }
    SequenceNumber& previous_end = cursor.end_by_kind[static_cast<std::size_t>(record.kind)];
    bool is_adjacent = std::exchange(previous_end, sequences.end) == record.first_sequence;
    if (record.kind == RangeKind::sent) {
      appearance.first_sent = std::min(appearance.first_sent, record.first_sequence);
      is_adjacent &= cursor.end_send_id == record.first_send_id && cursor.send_time == time_;
      cursor.end_send_id = record.first_send_id + record.count;
      cursor.send_time = time_;
      add_client_send_ids(cursor, record);
    }
    direction.interval_count += is_adjacent ? 0 : 1;
  }

  void add_client_send_ids(Cursor& cursor, const RangeRecord& record) const {
    const auto id = decode_logged_send_id(record.first_send_id);
    SequenceNumber& sent_end = cursor.connection->sent_end[file_.header->role];
    cursor.connection->has_lost_sends[file_.header->role] |=
        record.first_sequence > sent_end || (id && id->client == DaemonSendId::kUnknownClient);
    sent_end = std::max(sent_end, record.first_sequence + record.count);
    if (!id || id->client == DaemonSendId::kNoClient) {
      return;
    }
    if (cursor.client_send_ids == nullptr) {
      cursor.client_send_ids = &log_index_.client_send_ids[{cursor.key, file_.header->role}];
    }
    SendIdBounds& bounds = (*cursor.client_send_ids)[id->client];
    bounds = {std::min(bounds.first, id->send_id),
              std::max(bounds.end, id->send_id + record.count)};
  }

  SegmentIndex& log_index_;
  std::size_t segment_index_;
  log::SegmentFile& file_;
  LogTime time_;  ///< Of the latest commit.
  std::unordered_map<ConnectionId, Cursor> cursors_;
  boost::icl::interval_set<std::uint64_t> refused_ids_;
  std::vector<CommandRange> command_ranges_;
};

/// Until all takeovers are known, a segment's entry may be the number of any of its commands.
void assign_takeovers(SegmentIndex& log_index) {
  constexpr std::uint64_t kMaxCommandCount = std::uint64_t{1} << 32U;
  for (const auto& [index, sequence] : std::exchange(log_index.takeover_starts, {})) {
    const auto next = log_index.takeovers.upper_bound(sequence);
    if (next != log_index.takeovers.begin() &&
        sequence - std::prev(next)->first < kMaxCommandCount) {
      log_index.takeover_starts[index] = std::prev(next)->first;
      std::prev(next)->second.segment_indexes.push_back(index);
    }
  }
}

/// Until all segments are read, a LegKey may have any key of its gateway.
void canonicalize_leg_keys(SegmentIndex& log_index) {
  for (auto& [leg, indexes] : std::exchange(log_index.relay_segment_indexes, {})) {
    const auto& [gateway_key, key_prefix, epoch] = leg;
    log_index.relay_segment_indexes[{log_index.get_canonical_key(gateway_key), key_prefix, epoch}]
        .merge(indexes);
  }
}

}  // namespace

PublicKey SegmentIndex::get_canonical_key(PublicKey gateway_key) const {
  while (gateway_key_aliases.contains(gateway_key)) {
    gateway_key = gateway_key_aliases.at(gateway_key);
  }
  return gateway_key;
}

SequenceNumber ConnectionIndex::find_logged_end(Role writer, Role sender) const {
  SequenceNumber end = 0;
  for (const Appearance& appearance : appearances[writer]) {
    end = std::max(end, appearance.sent_by[sender].sequences.end);
  }
  return end;
}

Finding make_finding(const SegmentIndex& log_index, const ConnectionKey& key) {
  Finding finding{.connection = key, .names = log_index.connections.at(key).names};
  for (const Role role : kRoles) {
    if (finding.names[role].empty()) {
      finding.names[role] = to_string(key.get_key(role));
    }
  }
  return finding;
}

Result<SegmentIndex> index_logs(std::span<const std::filesystem::path> paths) {
  SkippedInput skipped;
  return find_input_segments(paths, skipped).map([&](std::vector<InputSegment> segments) {
    return index_segments(std::move(segments), std::move(skipped));
  });
}

SegmentIndex index_segments(std::vector<InputSegment> segments, SkippedInput skipped) {
  SegmentIndex log_index{.segments = std::move(segments), .input = {.skipped = std::move(skipped)}};
  link_segments(log_index.segments);
  std::vector<CommandRange> command_ranges;
  for (std::size_t index = 0; index < log_index.segments.size(); ++index) {
    log::SegmentFile& file = log_index.segments[index].file;
    const auto damage = SegmentIndexer{log_index, index}.read_segment(command_ranges);
    if (!damage) {
      log_index.input.skipped.add_segment_error(damage.error());
      file.end = log::SegmentEnd::restored;  // It lacks the original's commits.
      continue;
    }
    log_index.input.byte_count += file.size;
    log_index.input.torn_tail_count += damage->torn_size > 0 ? 1 : 0;
    for (const log::ByteRange& bytes : damage->corrupt_ranges) {
      log_index.input.corrupt_ranges.push_back({file.path, bytes});
    }
  }
  assign_takeovers(log_index);
  canonicalize_leg_keys(log_index);
  log_index.input.segment_count = log_index.segments.size();
  log_index.input.connection_count = log_index.connections.size();
  return log_index;
}

}  // namespace mpdgram::reconcile
