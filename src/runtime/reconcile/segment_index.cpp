#include "runtime/reconcile/segment_index.h"

#include <algorithm>
#include <unordered_map>

#include "runtime/io/parallel.h"
#include "runtime/reconcile/segment_digest.h"

namespace mpdgram::reconcile {
namespace {

/// The digests of this many segments are in memory at once.
constexpr std::size_t kMaxDigestCount = 4096;

void add_key_alias(SegmentIndex& log_index, const PublicKey& gateway_key,
                   const PublicKey& other_gateway_key) {
  const PublicKey key = log_index.get_canonical_key(gateway_key);
  if (const PublicKey other_key = log_index.get_canonical_key(other_gateway_key);
      key != other_key) {
    log_index.gateway_key_aliases[std::max(key, other_key)] = std::min(key, other_key);
  }
}

/// A CommandRange, and the connection that its record names, if the segment has that.
using LoggedCommands = std::pair<CommandRange, std::optional<ConnectionKey>>;

/// Adds the digest of one segment to a SegmentIndex.
class SegmentIndexer {
 public:
  SegmentIndexer(SegmentIndex& log_index, std::size_t segment_index, SegmentDigest& digest)
      : log_index_(log_index),
        segment_index_(segment_index),
        file_(log_index.segments[segment_index].file),
        digest_(digest) {}

  /// `command_ranges` are those of the previous segment, and are replaced with those of this one.
  void add_digest(std::vector<LoggedCommands>& command_ranges) {
    add_writer();
    log_index_.input.refused_count += digest_.refused_count;
    for (const LogBatch& batch : digest_.batches) {
      add_batch(batch);
    }
    for (const auto& [key, summary] : digest_.ranges) {
      add_ranges(key, summary);
    }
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
  }

 private:
  struct Cursor {
    ConnectionKey key;
    ConnectionIndex* connection = nullptr;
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

  void add_batch(const LogBatch& batch) {
    for (const auto& record : batch.opened) {
      add_opened(record);
    }
    for (const auto& record : batch.events) {
      add_event(record);
    }
    for (const auto& record : batch.closed) {
      if (const auto entry = cursors_.find(record.connection_id); entry != cursors_.end()) {
        entry->second.connection->first_undelivered[file_.header->role] =
            std::min<SequenceNumber>(record.first_undelivered_sequence, log::kSequenceLimit);
      }
    }
  }

  /// For a record without a connection, any of the segment's names the operator.
  void add_refused_commands(std::span<const LoggedCommands> ranges) {
    if (cursors_.empty()) {
      return;
    }
    for (const auto& [range, connection] : ranges) {
      for (const auto& ids :
           digest_.refused_ids& make_send_id_interval(range.first_send_id, range.count)) {
        const SendId first_id = boost::icl::first(ids);
        const std::uint64_t offset = first_id - range.first_send_id;
        log_index_.refused_commands.emplace_back(
            connection.value_or(cursors_.begin()->second.key),
            CommandRange{range.epoch, range.first_sequence + offset, first_id,
                         boost::icl::length(ids), range.first_logged_id + offset});
      }
      // The frame of a failed commit may be readable, and then the next segment repeats `range`.
      digest_.refused_ids -= make_send_id_interval(range.first_send_id, range.count);
    }
  }

  void add_unmatched_commands() {
    const auto any_connection =
        cursors_.empty() ? std::nullopt : std::optional{cursors_.begin()->second.key};
    for (const auto& [range, connection] : command_ranges_) {
      if (!boost::icl::contains(digest_.sent_ids,
                                make_send_id_interval(range.first_logged_id, range.count))) {
        log_index_.unmatched_commands.push_back({range, connection ? connection : any_connection});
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
    if (role == Role::gateway &&
        (record.peer_name.starts_with("operator/") || record.peer_name.starts_with("supervisor/") ||
         record.peer_name.starts_with("observer/"))) {
      log_index_.operator_keys.insert(key.robot_key);
    }
    cursors_[record.connection_id].key = key;
    cursors_[record.connection_id].connection = &connection;
    log_index_.writer_keys[role].insert(key.get_key(role));
  }

  void add_event(const EventRecord& record) {
    const auto cursor = cursors_.find(record.connection_id);
    if (const auto range = decode_command_range(record)) {
      command_ranges_.emplace_back(
          *range, cursor != cursors_.end() ? std::optional{cursor->second.key} : std::nullopt);
      log_index_.takeover_starts[segment_index_].insert(range->first_sequence);
    } else if (const auto relayed = decode_relayed_range(record); relayed && !cursors_.empty()) {
      const PublicKey& gateway_key = cursors_.begin()->second.key.gateway_key;
      log_index_.relay_segment_indexes[make_leg_key(gateway_key, relayed->source)].insert(
          segment_index_);
    } else if (record.subject == log::kClosedSubject && cursor != cursors_.end()) {
      cursor->second.connection->has_lost_sends[file_.header->role] = true;
    } else if (const auto unreported = decode_unreported_commands(record)) {
      SendId& first_id = log_index_.first_unreported_ids[unreported->key_prefix];
      first_id = std::max(first_id, unreported->first_logged_id);
    } else if (decode_settled_commands(record)) {
      log_index_.command_segment_indexes.insert(segment_index_);
    } else if (const auto commands = decode_pending_commands(record)) {
      add_pending_commands(*commands, record.time,
                           cursor == cursors_.end() ? nullptr : &cursor->second);
    }
  }

  void add_pending_commands(const PendingCommands& commands, WallTime time, const Cursor* cursor) {
    log_index_.takeover_starts[segment_index_].insert(commands.takeover_start);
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
      if (std::ranges::all_of(cursors_, [&](const auto& entry) {
            return entry.second.key.gateway_key == key.gateway_key;
          })) {
        auto& link = takeover.links[key.gateway_key];
        link = std::max(link, {commands.first_sequence, time});
      }
    }
  }

  void add_ranges(const ConnectionKey& key, const RangeSummary& summary) {
    const Role role = file_.header->role;
    ConnectionIndex& connection = log_index_.connections.at(key);
    Appearance& appearance = connection.appearances[role].back();
    appearance.delivered = summary.appearance.delivered;
    appearance.first_sent = summary.appearance.first_sent;
    appearance.sent_by = summary.appearance.sent_by;
    connection.has_lost_sends[role] |=
        summary.resumed_sequence > connection.sent_end[role] || summary.has_unknown_client;
    connection.sent_end[role] = std::max(connection.sent_end[role], summary.sent_end);
    for (const auto& [client, bounds] : summary.client_send_ids) {
      log_index_.client_send_ids[{key, role}][client].extend_to(bounds);
    }
  }

  SegmentIndex& log_index_;
  std::size_t segment_index_;
  const log::SegmentFile& file_;
  SegmentDigest& digest_;
  std::unordered_map<ConnectionId, Cursor> cursors_;
  std::vector<LoggedCommands> command_ranges_;
};

/// Until all takeovers are known, a segment's entry may be the number of any of its commands.
void assign_takeovers(SegmentIndex& log_index) {
  for (const auto& [index, sequences] : std::exchange(log_index.takeover_starts, {})) {
    for (const SequenceNumber sequence : sequences) {
      if (const auto start = log_index.find_takeover_start(sequence);
          start && log_index.takeover_starts[index].insert(*start).second) {
        log_index.takeovers.at(*start).segment_indexes.push_back(index);
      }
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

std::optional<SequenceNumber> SegmentIndex::find_takeover_start(SequenceNumber command) const {
  constexpr std::uint64_t kMaxCommandCount = std::uint64_t{1} << 32U;
  const auto next = takeovers.upper_bound(command);
  return next != takeovers.begin() && command - std::prev(next)->first < kMaxCommandCount
             ? std::optional{std::prev(next)->first}
             : std::nullopt;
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
  std::vector<LoggedCommands> command_ranges;
  std::vector<SegmentDigest> digests(std::min(log_index.segments.size(), kMaxDigestCount));
  for (std::size_t index = 0; index < log_index.segments.size(); ++index) {
    if (index % kMaxDigestCount == 0) {
      run_in_parallel(
          std::min(log_index.segments.size() - index, kMaxDigestCount), [&](std::size_t offset) {
            digests[offset] = read_segment_digest(log_index.segments[index + offset].file);
          });
    }
    SegmentDigest digest = std::move(digests[index % kMaxDigestCount]);
    log::SegmentFile& file = log_index.segments[index].file;
    SegmentIndexer{log_index, index, digest}.add_digest(command_ranges);
    const Result<log::SegmentDamage>& damage = digest.damage;
    if (!damage) {
      log_index.input.skipped.add_segment_error(damage.error());
      file.end = log::SegmentEnd::restored;  // It lacks the original's commits.
      continue;
    }
    log_index.input.byte_count += file.size;
    if (damage->torn_size > 0) {
      log_index.input.torn_paths.insert(file.path);
    }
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
