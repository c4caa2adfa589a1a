#pragma once

// The first pass over the logs. Its memory grows with connections and segments, not with traffic.

#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/command_range.h"
#include "runtime/reconcile/finding.h"
#include "runtime/reconcile/input_segments.h"

namespace mpdgram::reconcile {

/// The range records of one segment about one direction of one connection.
struct DirectionIndex {
  SequenceInterval sequences;
  /// An estimate of the intervals that a DirectionJoin holds once adjacent records are merged.
  std::uint64_t interval_count = 0;
};

/// What one segment holds about one connection.
struct Appearance {
  std::size_t segment_index = 0;                    ///< Into SegmentIndex::segments.
  bool is_repeated = false;                         ///< Of the ConnectionOpenedRecord.
  bool has_command_ranges = false;                  ///< Whether the segment has any CommandRange.
  SequenceInterval delivered;                       ///< From the first delivery to the last.
  SequenceNumber first_sent = log::kSequenceLimit;  ///< The least number of a `sent` record.
  PerRole<DirectionIndex> sent_by;
};

struct ConnectionIndex {
  PerRole<std::string> names;
  PerRole<std::vector<Appearance>> appearances;  ///< In each end's log, oldest first.
  /// From each end's ConnectionClosedRecord.
  PerRole<std::optional<SequenceNumber>> first_undelivered;
  /// Whether a failed commit or a stalled disk may have lost the client of some datagram.
  PerRole<bool> has_lost_sends{};
  PerRole<SequenceNumber> sent_end{};  ///< Of the `sent` records.

  /// Returns the sequence number after the last datagram of `sender` in the log of `writer`.
  [[nodiscard]] SequenceNumber find_logged_end(Role writer, Role sender) const;
};

struct CorruptRange {
  std::filesystem::path path;
  log::ByteRange bytes;
};

struct InputSummary {
  std::size_t segment_count = 0;
  std::size_t connection_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t refused_count = 0;
  std::set<std::string> torn_paths;  ///< Of the segments with a torn tail.
  std::vector<CorruptRange> corrupt_ranges;
  SkippedInput skipped;

  [[nodiscard]] bool has_damage() const {
    return !corrupt_ranges.empty() || skipped.has_unreadable_segment;
  }
};

/// The latest PendingCommands of one takeover.
struct TakeoverIndex {
  std::optional<ConnectionKey> connection;  ///< Of the operator, if any such record has one.
  PendingCommands commands;
  WallTime time;
  /// Release 0.4.0 and earlier had a log per gateway. By that gateway, the first command and the
  /// time of the log's latest record.
  std::map<PublicKey, std::pair<SequenceNumber, WallTime>> links;
  std::vector<std::size_t> segment_indexes;  ///< See SegmentIndex::takeover_starts.
};

/// A CommandRange whose segment lacks a `sent` record of its commands. Another segment may have
/// that, or a failed commit has lost it.
struct UnmatchedCommands {
  CommandRange range;
  std::optional<ConnectionKey> connection;  ///< Its own, or any of that segment.
};

/// A connection and its sender.
using DirectionKey = std::pair<ConnectionKey, Role>;

/// The first SendId that a client has transmitted in one direction, and the one after its last.
struct SendIdBounds {
  std::uint64_t first = ~std::uint64_t{0};
  std::uint64_t end = 0;

  void extend_to(const SendIdBounds& other) {
    first = std::min(first, other.first);
    end = std::max(end, other.end);
  }
};
using SendIdsByClient = std::map<std::uint64_t, SendIdBounds>;

/// A connection as a RelayedRange names it: by gateway, the prefix of its peer's key, and epoch.
/// The gateway is a result of SegmentIndex::get_canonical_key.
using LegKey = std::tuple<PublicKey, std::uint64_t, Epoch>;

[[nodiscard]] inline LegKey make_leg_key(const PublicKey& gateway_key,
                                         const LegPosition& position) {
  return {gateway_key, position.key_prefix, position.epoch};
}

struct SegmentIndex {
  std::vector<InputSegment> segments;
  std::map<ConnectionKey, ConnectionIndex> connections;
  PerRole<std::set<PublicKey>> writer_keys;  ///< The endpoints that have a log among the inputs.
  std::set<PublicKey> operator_keys;
  std::map<SequenceNumber, TakeoverIndex> takeovers;  ///< By PendingCommands::takeover_start.
  std::set<std::size_t> command_segment_indexes;      ///< Of those with SettledCommands.
  /// Commands that were `unknown` to an application, and that its endpoint never transmitted.
  std::vector<std::pair<ConnectionKey, CommandRange>> refused_commands;
  std::vector<UnmatchedCommands> unmatched_commands;
  /// The greatest UnreportedCommands::first_logged_id of each key prefix.
  std::map<std::uint64_t, SendId> first_unreported_ids;
  std::map<DirectionKey, SendIdsByClient> client_send_ids;
  /// For a robot's connection, the gateway's segments with a RelayedRange of it.
  std::map<LegKey, std::set<std::size_t>> relay_segment_indexes;
  /// By segment index, the takeovers of which it has PendingCommands or a CommandRange.
  std::map<std::size_t, std::set<SequenceNumber>> takeover_starts;
  /// Maps a gateway's key to a lesser one, if one segment has both.
  std::map<PublicKey, PublicKey> gateway_key_aliases;
  InputSummary input;

  /// Returns the same key for a gateway's current and previous key, see `gateway_key_aliases`.
  [[nodiscard]] PublicKey get_canonical_key(PublicKey gateway_key) const;
  /// Returns the key in `takeovers` of the one that has sent `command`.
  [[nodiscard]] std::optional<SequenceNumber> find_takeover_start(SequenceNumber command) const;
};

[[nodiscard]] inline LegKey make_leg_key(const SegmentIndex& log_index, const ConnectionKey& key) {
  return {log_index.get_canonical_key(key.gateway_key), get_key_prefix(key.robot_key), key.epoch};
}

/// Returns a Finding about the connection `key`, without a range.
[[nodiscard]] Finding make_finding(const SegmentIndex& log_index, const ConnectionKey& key);
[[nodiscard]] SegmentIndex index_segments(std::vector<InputSegment> segments, SkippedInput skipped);
/// Reads the segments that find_input_segments returns for `paths`.
[[nodiscard]] Result<SegmentIndex> index_logs(std::span<const std::filesystem::path> paths);

}  // namespace mpdgram::reconcile
