#include "runtime/reconcile/segment_digest.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "base/logged_send_id.h"

namespace mpdgram::reconcile {
namespace {

class DigestBuilder {
 public:
  explicit DigestBuilder(const log::SegmentFile& file) : file_(file) {}

  SegmentDigest read_digest() {
    digest_.damage =
        log::read_segment(file_, [this](const log::Commit& commit) { add_commit(commit); });
    if (has_command_ranges_) {
      read_sent_ids();
    }
    return std::move(digest_);
  }

 private:
  /// Where the latest records of one connection ended.
  struct Cursor {
    RangeSummary* summary = nullptr;
    std::array<SequenceNumber, kRangeKindCount> end_by_kind{};
    SendId end_send_id = 0;
    LogTime send_time;
  };

  void add_commit(const log::Commit& commit) {
    for (const auto& record : commit.batch.opened) {
      cursors_[record.connection_id].summary = &digest_.ranges[make_connection_key(record)];
    }
    for (const auto& record : commit.batch.ranges) {
      if (record.kind == RangeKind::refused) {
        digest_.refused_count += record.count;
        if (file_.header->role == Role::robot) {
          digest_.refused_ids += make_send_id_interval(record.first_send_id, record.count);
        }
      } else if (const auto entry = cursors_.find(record.connection_id); entry != cursors_.end()) {
        add_range(entry->second, get_log_time(commit), record);
      }
    }
    LogBatch batch{.opened = commit.batch.opened, .closed = commit.batch.closed};
    for (const auto& record : commit.batch.events) {
      if (record.kind == EventKind::refusal) {
        digest_.refused_count += record.count;
      } else if (record.kind == EventKind::commands) {
        batch.events.push_back(record);
        has_command_ranges_ = has_command_ranges_ || decode_command_range(record);
      }
    }
    if (log::count_records(batch) > 0) {
      digest_.batches.push_back(std::move(batch));
    }
  }

  void add_range(Cursor& cursor, LogTime time, const RangeRecord& record) const {
    Appearance& appearance = cursor.summary->appearance;
    DirectionIndex& direction = appearance.sent_by[get_sender(file_.header->role, record.kind)];
    const SequenceInterval sequences{record.first_sequence, record.first_sequence + record.count};
    direction.sequences.extend_to(sequences);
    if (record.kind == RangeKind::delivered) {
      appearance.delivered.extend_to(sequences);
    }
    SequenceNumber& previous_end = cursor.end_by_kind[static_cast<std::size_t>(record.kind)];
    bool is_adjacent = std::exchange(previous_end, sequences.end) == record.first_sequence;
    if (record.kind == RangeKind::sent) {
      appearance.first_sent = std::min(appearance.first_sent, record.first_sequence);
      is_adjacent &= cursor.end_send_id == record.first_send_id && cursor.send_time == time;
      cursor.end_send_id = record.first_send_id + record.count;
      cursor.send_time = time;
      add_send_ids(*cursor.summary, record);
    }
    direction.interval_count += is_adjacent ? 0 : 1;
  }

  static void add_send_ids(RangeSummary& summary, const RangeRecord& record) {
    if (record.first_sequence > summary.sent_end) {
      summary.resumed_sequence = record.first_sequence;
    }
    summary.sent_end = std::max(summary.sent_end, record.first_sequence + record.count);
    const auto id = decode_logged_send_id(record.first_send_id);
    if (!id || id->client == DaemonSendId::kNoClient) {
      return;
    }
    summary.has_unknown_client |= id->client == DaemonSendId::kUnknownClient;
    summary.client_send_ids[id->client].extend_to({id->send_id, id->send_id + record.count});
  }

  /// Reads the segment again, so that only an operator's costs the set of its send identifiers.
  void read_sent_ids() {
    std::ignore = log::read_segment(file_, [&](const log::Commit& commit) {
      for (const RangeRecord& record : commit.batch.ranges) {
        if (record.kind == RangeKind::sent && cursors_.contains(record.connection_id)) {
          digest_.sent_ids += make_send_id_interval(record.first_send_id, record.count);
        }
      }
    });
  }

  const log::SegmentFile& file_;
  SegmentDigest digest_;
  absl::flat_hash_map<ConnectionId, Cursor> cursors_;
  bool has_command_ranges_ = false;
};

}  // namespace

SegmentDigest read_segment_digest(const log::SegmentFile& file) {
  return DigestBuilder{file}.read_digest();
}

}  // namespace mpdgram::reconcile
