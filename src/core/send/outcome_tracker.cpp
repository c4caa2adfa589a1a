#include "core/send/outcome_tracker.h"

#include <algorithm>

#include <boost/range/irange.hpp>

#include "core/wire/truncated_number.h"

namespace mpdgram::send {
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

SequenceNumber OutcomeTracker::record_transmission(TimePoint now, SendId send_id, SendToken token) {
  if (resolved_run_count_ == runs_.size() || now - runs_.back().send_time > kMaxRunDuration ||
      runs_.back().get_send_id(next_sequence_) != send_id ||
      runs_.back().get_token(next_sequence_) != token) {
    discard_old_runs(now);
    runs_.push_back({.first_sequence = next_sequence_,
                     .first_send_id = send_id,
                     .first_token = token,
                     .send_time = now});
  }
  ++runs_.back().count;
  ++context_.counters.sent;
  const TransmissionObserver& observer = context_.endpoint.transmission_observer;
  const SendId logged_id =
      observer ? observer(token, {context_.config.epoch, next_sequence_}, send_id) : send_id;
  append_log_record({.kind = RangeKind::sent,
                     .first_sequence = next_sequence_,
                     .first_send_id = logged_id,
                     .count = 1});
  if (const auto message = partial_messages_.find(send_id); message != partial_messages_.end()) {
    report_loss(next_sequence_, message->second ? 1 : 0);
    partial_messages_.erase(message);
  }
  return next_sequence_++;
}

void OutcomeTracker::record_refusal(SendId send_id, RefusalReason reason, SendToken token) {
  ++context_.counters.refused[static_cast<std::size_t>(reason)];
  append_log_record(
      {.kind = RangeKind::refused, .refusal_reason = reason, .first_send_id = send_id, .count = 1});
  context_.emit_event(OutcomeReport{.first_send_id = send_id,
                                    .count = 1,
                                    .outcome = Outcome::refused,
                                    .refusal_reason = reason,
                                    .first_token = token});
}

void OutcomeTracker::report_loss(SequenceNumber first_sequence, std::uint64_t count) {
  const auto indices = boost::irange(runs_.size());
  auto index = std::partition_point(indices.begin(), indices.end(), [&](std::size_t estimate) {
    return runs_[estimate].get_end() <= first_sequence;
  });
  for (; index != indices.end(); ++index) {
    const Run& run = runs_[*index];
    for (SequenceNumber sequence = std::max(first_sequence, run.first_sequence);
         sequence < run.get_end(); ++sequence) {
      if (sequence - first_sequence >= count) {
        return;
      }
      if (hinted_sequences_.insert(sequence).second) {
        ++lost_count_;
        emit_hint(run, sequence);
      }
    }
  }
}

void OutcomeTracker::report_packet_loss(SendId send_id) {
  if (const auto message = partial_messages_.find(send_id); message != partial_messages_.end()) {
    message->second = true;
    return;
  }
  for (std::size_t index = runs_.size(); index-- > 0;) {
    if (const Run& run = runs_[index]; send_id - run.first_send_id < run.count) {
      report_loss(run.first_sequence + (send_id - run.first_send_id), 1);
      return;
    }
  }
}

void OutcomeTracker::emit_hint(const Run& run, SequenceNumber sequence) {
  const SendId send_id = run.get_send_id(sequence);
  const SendToken token = run.get_token(sequence);
  RingQueue<Event>& events = context_.endpoint.events;
  if (!events.empty() && events.back().peer == context_.config.peer &&
      events.back().epoch == context_.config.epoch) {
    auto* const hint = std::get_if<LossHint>(&events.back().detail);
    if (hint != nullptr && hint->first_send_id + hint->count == send_id &&
        hint->first_sequence + hint->count == sequence &&
        advance_token(hint->first_token, hint->count) == token) {
      ++hint->count;
      return;
    }
  }
  context_.emit_event(LossHint{send_id, 1, sequence, token});
}

void OutcomeTracker::discard_old_runs(TimePoint now) {
  for (; resolved_run_count_ > 0 && now - runs_.front().send_time > kMaxLifetime + kMaxRunDuration;
       --resolved_run_count_) {
    hinted_sequences_.erase(hinted_sequences_.begin(),
                            hinted_sequences_.lower_bound(runs_.pop_front().get_end()));
  }
}

void OutcomeTracker::handle_report(const wire::DeliveryReport& report) {
  SequenceNumber end = wire::expand_number<32>(report.first_sequence, first_unresolved_);
  if (end > next_sequence_) {
    return;
  }
  // The receiver no longer holds anything before the start of its report.
  resolve_until(end, wire::RunKind::unconfirmed);
  report.visit_runs([&](wire::RunKind kind, std::uint64_t count) {
    end = std::min(end + count, next_sequence_);
    resolve_until(end, kind);
  });
  reported_end_ = std::max(reported_end_, end);
}

void OutcomeTracker::handle_timeout(TimePoint now) {
  while (get_next_timeout() <= now) {
    resolve_until(runs_[resolved_run_count_].get_end(), wire::RunKind::unconfirmed);
  }
}

void OutcomeTracker::abandon_pending() {
  resolve_until(next_sequence_, wire::RunKind::unconfirmed);
  runs_ = {};
  resolved_run_count_ = 0;
}

void OutcomeTracker::resolve_until(SequenceNumber end, wire::RunKind kind) {
  if (end <= first_unresolved_) {
    return;
  }
  const std::uint64_t total_count = end - first_unresolved_;
  const Outcome outcome = kind == wire::RunKind::delivered ? Outcome::delivered : Outcome::unknown;
  const bool is_forwarded = kind == wire::RunKind::forwarded;
  if (outcome == Outcome::delivered) {
    context_.counters.acknowledged += total_count;
    append_log_record({.kind = RangeKind::acknowledged,
                       .first_sequence = first_unresolved_,
                       .count = total_count});
  } else {
    (is_forwarded ? context_.counters.forwarded : context_.counters.unknown) += total_count;
  }
  while (first_unresolved_ < end) {
    const Run& run = runs_[resolved_run_count_];
    const std::uint64_t count = std::min(run.get_end(), end) - first_unresolved_;
    context_.emit_event(OutcomeReport{.first_send_id = run.get_send_id(first_unresolved_),
                                      .count = count,
                                      .outcome = outcome,
                                      .first_sequence = first_unresolved_,
                                      .first_token = run.get_token(first_unresolved_),
                                      .is_forwarded = is_forwarded});
    first_unresolved_ += count;
    if (first_unresolved_ == run.get_end()) {
      ++resolved_run_count_;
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

}  // namespace mpdgram::send
