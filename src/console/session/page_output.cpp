#include "console/session/page_output.h"

#include <algorithm>

namespace mpdgram::console {
namespace {

/// A page reads only whole messages, so a longer one would delay its first record.
constexpr std::size_t kMessageSizeTarget = std::size_t{16} * 1024;
constexpr std::size_t kMaxQueuedBytes = std::size_t{4} << 20U;
/// The most by which an observed robot's items delay those of the driven one.
constexpr Duration kMaxYieldingDelay = 30ms;
/// About the size of an item's header.
constexpr std::size_t kItemOverhead = 200;

/// Returns what `item` counts in PageOutput::get_record_bytes.
std::size_t count_record_bytes(const OutputItem& item) {
  return item.deadline == kNever ? sizeof(item) + item.record.size() : 0;
}

}  // namespace

std::optional<ItemHeader> PageOutput::admit_item(TimePoint now, std::size_t size,
                                                 TimePoint capture_time, TimePoint deadline,
                                                 bool yields) {
  // The page's bound of an age is too high by the delay of the other direction.
  const Duration max_delay = deadline - now - hop_.get_min_rtt();
  if (queued_bytes_ > kMaxQueuedBytes ||
      !hop_.admit_bytes(now, size + kItemOverhead,
                        yields ? std::min(max_delay, kMaxYieldingDelay) : max_delay)) {
    return std::nullopt;
  }
  return ItemHeader{.id = next_id_++,
                    .capture_time = capture_time - start_time_,
                    .deadline = deadline - start_time_};
}

std::uint64_t PageOutput::push_record(const ConsoleRecord& record) {
  push_item({0, encode_record(record), kNever});
  return written_count_ + queue_.size() - 1;
}

void PageOutput::push_item(OutputItem item) {
  record_bytes_ += count_record_bytes(item);
  queued_bytes_ += item.record.size();
  queue_.push_back(std::move(item));
}

Bytes PageOutput::poll_message(TimePoint now) {
  if (queue_.empty() && (!hop_.is_idle() || now < message_time_ + kIdleMessageInterval)) {
    return {};
  }
  Bytes message = encode_record(ClockNotice{now - start_time_, std::exchange(echo_, {})});
  message_starts_.push_back(written_count_);
  for (; !queue_.empty() && message.size() < kMessageSizeTarget; queue_.pop_front()) {
    ++written_count_;
    record_bytes_ -= count_record_bytes(queue_.front());
    queued_bytes_ -= queue_.front().record.size();
    append_item(now, std::move(queue_.front()), message);
  }
  hop_.record_message(now, message.size());
  message_time_ = now;
  return message;
}

void PageOutput::append_item(TimePoint now, OutputItem item, Bytes& message) {
  if (now > item.deadline || (item.is_decodable && !*item.is_decodable)) {
    counters_.count_drops(daemon::ChannelDropReason::expired, item.receipts.size());
    item.record = item.gap ? encode_record(*item.gap) : Bytes{};
    if (item.is_reference) {
      *item.is_decodable = false;
    }
  } else if (!item.receipts.empty()) {
    sent_items_.emplace_hint(sent_items_.end(), item.id,
                             SentItem{item.deadline, std::move(item.receipts)});
  }
  message.insert(message.end(), item.record.begin(), item.record.end());
}

bool PageOutput::handle_acknowledgement(TimePoint now, const Acknowledgement& acknowledgement) {
  echo_ = {acknowledgement.page_time, now - start_time_};
  if (!hop_.handle_acknowledgement(now)) {
    return false;
  }
  handled_count_ = message_starts_.front();
  message_starts_.pop_front();
  return true;
}

void PageOutput::handle_receipts(const Receipts& receipts) {
  for (const ItemId id : receipts.delivered) {
    if (const auto node = sent_items_.extract(id)) {
      std::ranges::for_each(node.mapped().receipts, &api::Receipt::confirm);
      counters_.forwarded += node.mapped().receipts.size();
    }
  }
  for (const ItemId id : receipts.missed) {
    if (const auto node = sent_items_.extract(id)) {
      counters_.count_drops(daemon::ChannelDropReason::application_expired,
                            node.mapped().receipts.size());
    }
  }
}

void PageOutput::expire_receipts(TimePoint now) {
  for (auto entry = sent_items_.begin(); entry != sent_items_.end();) {
    const auto& [deadline, receipts] = entry->second;
    if (deadline + kReceiptTimeout > now) {
      ++entry;
      continue;
    }
    for (const api::Receipt& receipt : receipts) {
      receipt.mark_unknown();
    }
    counters_.count_drops(daemon::ChannelDropReason::unconfirmed, receipts.size());
    entry = sent_items_.erase(entry);
  }
}

void PageOutput::discard_all() {
  expire_receipts(kNever);
  queue_.clear();
  queued_bytes_ = record_bytes_ = 0;
}

}  // namespace mpdgram::console
