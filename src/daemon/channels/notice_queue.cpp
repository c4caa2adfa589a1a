#include "daemon/channels/notice_queue.h"

#include <algorithm>

namespace mpdgram::daemon {
namespace {

/// Beyond this, the last gap grows over the sequence numbers of other channels, unless a datagram
/// was sent in between. Beyond twice as many, the gaps are urgent.
constexpr std::size_t kMaxPendingGapCount = 512;
constexpr std::size_t kMinBacklogGapCount = 4;
/// Beyond this, the oldest change of reachability is discarded, or else the oldest notice.
constexpr std::size_t kMaxNoticeCount = 256;

}  // namespace

void NoticeQueue::add_notice(const Notice& notice) {
  const HeaderRecord& record = notice.record;
  const auto find_entry = [&](const auto& predicate) {
    return std::ranges::find_if(entries_, predicate, &Entry::record);
  };
  auto entry = std::ranges::find_if(entries_, [&](const Notice& queued) {
    return !is_state_change(record.type) && queued.record.type == record.type &&
           queued.record.epoch == record.epoch && queued.peer_name == notice.peer_name &&
           std::ranges::equal(queued.record.payload, record.payload);
  });
  if (entry != entries_.end()) {
    entry->record.count += record.count;
    entry->record.sequence = record.sequence;
  } else {
    const auto successor = find_entry([&](const HeaderRecord& queued) {
      return record.type == RecordType::gap && queued.type == RecordType::reset &&
             queued.epoch == record.epoch;
    });
    entry = entries_.insert(successor, {notice, GapAccumulator{}});
  }
  if (record.type == RecordType::gap) {
    const auto gaps = entry->gaps.get_gaps();
    const bool is_merged = gaps.size() >= kMaxPendingGapCount &&
                           std::pair{record.epoch, gaps.back().first_sequence} > latest_send_;
    const SequenceNumber first =
        is_merged ? std::min(gaps.back().first_sequence, record.sequence) : record.sequence;
    entry->gaps.add_gap({first, record.sequence + record.count - first});
  }
  if (entries_.size() > kMaxNoticeCount) {
    const auto oldest = find_entry([](const HeaderRecord& queued) {
      return queued.type == RecordType::unreachable || queued.type == RecordType::reachable;
    });
    entries_.erase(oldest < entries_.end() - 1 ? oldest : entries_.begin());
  }
}

Notice NoticeQueue::get_first_notice() const {
  const Entry& entry = entries_.front();
  Notice notice{entry.record, entry.peer_name};
  if (const auto gap = entry.gaps.peek_gap()) {
    notice.record.sequence = gap->first_sequence;
    notice.record.count = gap->count;
  }
  return notice;
}

void NoticeQueue::remove_first_notice() {
  GapAccumulator& gaps = entries_.front().gaps;
  if (!gaps.pop_gap() || gaps.empty()) {
    entries_.erase(entries_.begin());
  }
}

bool NoticeQueue::has_backlog() const {
  return !entries_.empty() && entries_.front().gaps.get_gaps().size() >= kMinBacklogGapCount;
}

bool NoticeQueue::is_urgent() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) {
    return is_state_change(entry.record.type) ||
           entry.gaps.get_gaps().size() > 2 * kMaxPendingGapCount;
  });
}

}  // namespace mpdgram::daemon
