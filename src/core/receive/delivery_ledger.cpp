#include "core/receive/delivery_ledger.h"

#include <algorithm>
#include <cassert>

#include <boost/range/irange.hpp>

namespace mpdgram::receive {
namespace {

/// An unacknowledged report is repeated this often, and at once when more runs are durable or fit.
constexpr Duration kRepeatInterval = 100ms;
/// Bounds the memory that a stalled disk or sender costs. Older runs become unknown outcomes.
constexpr std::size_t kMaxCollectedRuns = 4096;

wire::RunKind get_run_kind(Disposition disposition) {
  if (disposition == Disposition::forwarded) {
    return wire::RunKind::forwarded;
  }
  return disposition == Disposition::delivered ? wire::RunKind::delivered
                                               : wire::RunKind::unconfirmed;
}

}  // namespace

void DeliveryLedger::append_range(std::uint64_t count, bool is_delivered) {
  const WaitingRange range{end_, count,
                           is_delivered ? Disposition::delivered : Disposition::dropped};
  if (waiting_.empty()) {
    append_run(range);
  } else {
    waiting_.push_back(range);
  }
  end_ += count;
}

void DeliveryLedger::append_unsettled(std::uint64_t count) {
  waiting_.push_back({end_, count});
  end_ += count;
}

void DeliveryLedger::settle_range(SequenceNumber sequence, Disposition disposition) {
  const auto indices = boost::irange(std::size_t{1}, waiting_.size());
  const std::size_t next_index = *std::partition_point(
      indices.begin(), indices.end(),
      [&](std::size_t index) { return waiting_[index].first_sequence <= sequence; });
  assert(waiting_.front().first_sequence <= sequence && sequence < end_ &&
         !waiting_[next_index - 1].disposition);
  waiting_[next_index - 1].disposition = disposition;
  while (!waiting_.empty() && waiting_.front().disposition) {
    append_run(waiting_.pop_front());
  }
}

void DeliveryLedger::append_run(const WaitingRange& range) {
  if (runs_.size() == collected_count_ || runs_.back().disposition != range.disposition) {
    runs_.push_back({.first_sequence = range.first_sequence, .disposition = *range.disposition});
  }
  runs_.back().count += range.count;
}

void DeliveryLedger::collect_log_records(ConnectionId connection_id, LogBatch& batch) {
  for (; collected_count_ < runs_.size(); ++collected_count_) {
    Run& run = runs_[collected_count_];
    run.batch_id = batch.batch_id;
    if (run.disposition != Disposition::unknown) {
      batch.ranges.push_back({.connection_id = connection_id,
                              .kind = get_range_kind(run.disposition),
                              .first_sequence = run.first_sequence,
                              .count = run.count});
    }
  }
  // A run without a record waits for no commit, and there may be none.
  while (durable_count_ < collected_count_ &&
         runs_[durable_count_].disposition == Disposition::unknown) {
    ++durable_count_;
    next_report_time_ = kDistantPast;
  }
  while (collected_count_ > kMaxCollectedRuns) {
    remove_oldest();
  }
}

void DeliveryLedger::handle_log_commit(std::uint64_t batch_id, bool is_durable) {
  for (; durable_count_ < collected_count_ && runs_[durable_count_].batch_id <= batch_id;
       ++durable_count_) {
    // A delivery that the log may have lost is never confirmed.
    Run& run = runs_[durable_count_];
    if (!is_durable || run.batch_id != batch_id) {
      run.disposition = Disposition::unknown;
    }
    next_report_time_ = kDistantPast;
  }
}

void DeliveryLedger::fill_report(TimePoint now, wire::DeliveryReport& report) {
  if (durable_count_ == 0 || now < next_report_time_) {
    return;
  }
  next_report_time_ = now + kRepeatInterval;
  report.first_sequence = static_cast<std::uint32_t>(runs_.front().first_sequence);
  report.is_packed = durable_count_ > wire::kMaxDeliveryRuns ||
                     std::ranges::any_of(boost::irange(durable_count_), [&](std::size_t index) {
                       return runs_[index].disposition == Disposition::forwarded;
                     });
  is_report_full_ = !std::ranges::all_of(boost::irange(durable_count_), [&](std::size_t index) {
    return report.append_run(get_run_kind(runs_[index].disposition), runs_[index].count);
  });
}

void DeliveryLedger::handle_acknowledgement(SequenceNumber end) {
  if (is_report_full_ && collected_count_ > 0 && runs_.front().first_sequence < end) {
    next_report_time_ = kDistantPast;
  }
  while (collected_count_ > 0 && runs_.front().first_sequence + runs_.front().count <= end) {
    remove_oldest();
  }
  // The rest of a run that exceeds one report must move to the start of the next report.
  if (collected_count_ > 0 && runs_.front().first_sequence < end) {
    runs_.front().count -= end - runs_.front().first_sequence;
    runs_.front().first_sequence = end;
  }
}

void DeliveryLedger::remove_oldest() {
  runs_.pop_front();
  --collected_count_;
  durable_count_ -= durable_count_ > 0 ? 1 : 0;
}

}  // namespace mpdgram::receive
