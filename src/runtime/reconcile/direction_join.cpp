#include "runtime/reconcile/direction_join.h"

#include <algorithm>
#include <utility>

namespace mpdgram::reconcile {
namespace {

using Statement = DirectionJoin::Statement;

/// Tells, for increasing sequence numbers, whether none, one or several statements contain each.
class StatementCursor {
 public:
  explicit StatementCursor(std::vector<Statement> statements) : statements_(std::move(statements)) {
    std::ranges::sort(statements_, {}, [](const Statement& each) { return each.sequences.first; });
  }

  /// Moves to `position`, and returns the next sequence number at which an answer may change.
  SequenceNumber advance_to(SequenceNumber position) {
    position_ = position;
    for (; get_next_first() <= position; ++started_count_) {
      const SequenceNumber end = statements_[started_count_].sequences.end;
      second_end_ = std::max(second_end_, std::min(end, furthest_.sequences.end));
      if (end > furthest_.sequences.end) {
        furthest_ = statements_[started_count_];
      }
    }
    const SequenceNumber next_end = is_stated_twice() ? second_end_ : furthest_.sequences.end;
    return is_stated() ? std::min(next_end, get_next_first()) : get_next_first();
  }

  [[nodiscard]] bool is_stated() const { return position_ < furthest_.sequences.end; }
  [[nodiscard]] bool is_stated_twice() const { return position_ < second_end_; }
  /// Requires is_stated.
  [[nodiscard]] const Statement& get_statement() const { return furthest_; }

 private:
  [[nodiscard]] SequenceNumber get_next_first() const {
    return started_count_ < statements_.size() ? statements_[started_count_].sequences.first
                                               : log::kSequenceLimit;
  }

  std::vector<Statement> statements_;
  SequenceNumber position_ = 0;
  std::size_t started_count_ = 0;
  /// The started statement with the greatest end, and the second greatest end.
  Statement furthest_;
  SequenceNumber second_end_ = 0;
};

/// All that the logs state about one sequence number.
struct Evidence {
  StatementCursor sent;
  StatementCursor acknowledged;
  StatementCursor delivered;
  StatementCursor forwarded;
  StatementCursor gap;
  StatementCursor covered;
  StatementCursor transmitted;  ///< With or without a `sent` record.
  StatementCursor after_close;

  SequenceNumber advance_to(SequenceNumber position) {
    return std::min({sent.advance_to(position), acknowledged.advance_to(position),
                     delivered.advance_to(position), forwarded.advance_to(position),
                     gap.advance_to(position), covered.advance_to(position),
                     transmitted.advance_to(position), after_close.advance_to(position)});
  }

  [[nodiscard]] Resolution resolve_forwarded(bool is_undelivered) const {
    if (forwarded.is_stated_twice() || delivered.is_stated()) {
      return Resolution::delivered_twice;
    }
    if (is_undelivered) {
      return Resolution::delivered_and_in_gap;
    }
    return acknowledged.is_stated() ? Resolution::acknowledged_but_missing : Resolution::forwarded;
  }

  /// Returns nothing if no log shows that the datagram was transmitted.
  [[nodiscard]] std::optional<Resolution> get_resolution() const {
    const bool is_undelivered = gap.is_stated() || after_close.is_stated();
    if (forwarded.is_stated()) {
      return resolve_forwarded(is_undelivered);
    }
    if (delivered.is_stated_twice()) {
      return Resolution::delivered_twice;
    }
    if (delivered.is_stated() && is_undelivered) {
      return Resolution::delivered_and_in_gap;
    }
    if (delivered.is_stated() && acknowledged.is_stated()) {
      return Resolution::confirmed;
    }
    if (delivered.is_stated()) {
      return sent.is_stated() || transmitted.is_stated() ? Resolution::delivered
                                                         : Resolution::received;
    }
    if (acknowledged.is_stated() && is_undelivered) {
      return Resolution::acknowledged_but_in_gap;
    }
    if (acknowledged.is_stated()) {
      return covered.is_stated() ? Resolution::acknowledged_but_missing : Resolution::unverified;
    }
    if (sent.is_stated() || transmitted.is_stated() || gap.is_stated()) {
      return is_undelivered ? Resolution::not_delivered : Resolution::indeterminate;
    }
    return std::nullopt;
  }
};

bool is_continuation(const ResolvedRange& range, const ResolvedRange& next) {
  const auto next_send_id =
      range.first_send_id ? std::optional{*range.first_send_id + range.count} : std::nullopt;
  return next.resolution == range.resolution && next.first_send_id == next_send_id &&
         next.first_sequence == range.first_sequence + range.count;
}

}  // namespace

DirectionJoin::DirectionJoin(SequenceInterval window, std::span<const SequenceInterval> covered)
    : window_(window) {
  for (const SequenceInterval& sequences : covered) {
    if (!sequences.empty()) {
      covered_.push_back({sequences});
    }
  }
}

void DirectionJoin::add_transmissions(SequenceInterval sequences) {
  sequences = {std::max(sequences.first, window_.first), std::min(sequences.end, window_.end)};
  if (sequences.first < sequences.end) {
    transmissions_.push_back({sequences});
  }
}

void DirectionJoin::add_record(LogTime time, const RangeRecord& record) {
  Statement statement{{std::max(record.first_sequence, window_.first),
                       std::min(record.first_sequence + record.count, window_.end)}};
  if (record.kind == RangeKind::refused || statement.sequences.first >= statement.sequences.end) {
    return;
  }
  if (record.kind == RangeKind::sent) {
    statement.send_id_offset = record.first_send_id - std::uint64_t{record.first_sequence};
    statement.log_time = time;
  }
  append_statement(statements_by_kind_[static_cast<std::size_t>(record.kind)], statement);
}

void DirectionJoin::add_records(const DirectionJoin& part) {
  for (std::size_t kind = 0; kind < kRangeKindCount; ++kind) {
    for (const Statement& statement : part.statements_by_kind_[kind]) {
      append_statement(statements_by_kind_[kind], statement);
    }
  }
}

void DirectionJoin::append_statement(std::vector<Statement>& statements,
                                     const Statement& statement) {
  if (!statements.empty() && statements.back().sequences.end == statement.sequences.first &&
      statements.back().send_id_offset == statement.send_id_offset &&
      statements.back().log_time == statement.log_time) {
    statements.back().sequences.end = statement.sequences.end;
  } else {
    statements.push_back(statement);
  }
}

std::vector<ResolvedRange> DirectionJoin::resolve_ranges() const {
  const auto make_cursor = [this](RangeKind kind) {
    return StatementCursor{statements_by_kind_[static_cast<std::size_t>(kind)]};
  };
  Evidence evidence{.sent = make_cursor(RangeKind::sent),
                    .acknowledged = make_cursor(RangeKind::acknowledged),
                    .delivered = make_cursor(RangeKind::delivered),
                    .forwarded = make_cursor(RangeKind::forwarded),
                    .gap = make_cursor(RangeKind::gap),
                    .covered = StatementCursor{covered_},
                    .transmitted = StatementCursor{transmissions_},
                    .after_close = StatementCursor{{Statement{undelivered_}}}};
  std::vector<ResolvedRange> ranges;
  for (SequenceNumber first = 0, end = 0; first < log::kSequenceLimit; first = end) {
    end = evidence.advance_to(first);
    const std::optional<Resolution> resolution = evidence.get_resolution();
    if (!resolution) {
      continue;
    }
    ResolvedRange range{*resolution, first, end - first};
    if (evidence.sent.is_stated()) {
      range.first_send_id = std::uint64_t{first} + evidence.sent.get_statement().send_id_offset;
      range.log_time = evidence.sent.get_statement().log_time;
    }
    if (!ranges.empty() && is_continuation(ranges.back(), range)) {
      ranges.back().count += range.count;
    } else {
      ranges.push_back(range);
    }
  }
  return ranges;
}

}  // namespace mpdgram::reconcile
