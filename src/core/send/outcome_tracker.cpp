#include "core/send/outcome_tracker.h"

#include "core/wire/truncated_number.h"

namespace mpdgram::transfer {
namespace {

/// The datagrams of a run time out together, so this bounds how early a timeout can be.
constexpr Duration kMaxRunDuration = 100ms;

/// Returns true if `next` describes the datagrams directly after those of `previous`.
bool is_continuation(const RangeRecord& previous, const RangeRecord& next) {
  return previous.kind == next.kind && previous.refusal_reason == next.refusal_reason &&
         (next.kind == RangeKind::refused ||
          next.first_sequence == previous.first_sequence + previous.count) &&
         (next.kind == RangeKind::acknowledged ||
          next.first_send_id == previous.first_send_id + previous.count);
}

}  // namespace

SequenceNumber OutcomeTracker::record_transmission(TimePoint now, SendId send_id) {
  if (pending_.empty() || now - pending_.back().send_time > kMaxRunDuration ||
      pending_.back().first_send_id + pending_.back().count != send_id) {
    pending_.push_back({.first_send_id = send_id, .send_time = now});
  }
  ++pending_.back().count;
  ++context_.counters.sent;
  append_log_record({.kind = RangeKind::sent,
                     .first_sequence = next_sequence_,
                     .first_send_id = send_id,
                     .count = 1});
  return next_sequence_++;
}

void OutcomeTracker::record_refusal(SendId send_id, RefusalReason reason) {
  ++context_.counters.refused[static_cast<std::size_t>(reason)];
  append_log_record(
      {.kind = RangeKind::refused, .refusal_reason = reason, .first_send_id = send_id, .count = 1});
  context_.emit_event(OutcomeReport{
      .first_send_id = send_id, .count = 1, .outcome = Outcome::refused, .refusal_reason = reason});
}

void OutcomeTracker::handle_report(const wire::DeliveryReport& report) {
  SequenceNumber end = wire::expand_number<32>(report.first_sequence, first_unresolved_);
  if (end > next_sequence_) {
    return;
  }
  // The receiver no longer holds anything before the start of its report.
  resolve_until(end, Outcome::unknown);
  bool is_delivered = true;
  for (const std::uint16_t run_length : report.run_lengths) {
    end = std::min(end + run_length, next_sequence_);
    resolve_until(end, is_delivered ? Outcome::delivered : Outcome::unknown);
    is_delivered = !is_delivered;
  }
  reported_end_ = std::max(reported_end_, end);
}

void OutcomeTracker::handle_timeout(TimePoint now) {
  while (get_next_timeout() <= now) {
    resolve_until(first_unresolved_ + pending_.front().count, Outcome::unknown);
  }
}

void OutcomeTracker::resolve_until(SequenceNumber end, Outcome outcome) {
  if (end <= first_unresolved_) {
    return;
  }
  const std::uint64_t total_count = end - first_unresolved_;
  if (outcome == Outcome::delivered) {
    context_.counters.acknowledged += total_count;
    append_log_record({.kind = RangeKind::acknowledged,
                       .first_sequence = first_unresolved_,
                       .count = total_count});
  } else {
    context_.counters.unknown += total_count;
  }
  while (first_unresolved_ < end) {
    PendingRun& run = pending_.front();
    const std::uint64_t count = std::min(run.count, end - first_unresolved_);
    context_.emit_event(OutcomeReport{.first_send_id = run.first_send_id,
                                      .count = count,
                                      .outcome = outcome,
                                      .first_sequence = first_unresolved_});
    first_unresolved_ += count;
    run.first_send_id += count;
    run.count -= count;
    if (run.count == 0) {
      pending_.pop_front();
    }
  }
}

void OutcomeTracker::append_log_record(RangeRecord record) {
  if (!log_records_.empty() && is_continuation(log_records_.back(), record)) {
    log_records_.back().count += record.count;
  } else {
    record.connection_id = context_.config.connection_id;
    log_records_.push_back(record);
  }
}

void OutcomeTracker::collect_log_records(LogBatch& batch) {
  batch.ranges.insert(batch.ranges.end(), log_records_.begin(), log_records_.end());
  log_records_.clear();
}

}  // namespace mpdgram::transfer
