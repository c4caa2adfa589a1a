#include "daemon/channels/receipt_tracker.h"

namespace mpdgram::daemon {
namespace {

/// Lets the receipts of several threads or sockets of the application overtake each other.
constexpr Duration kReorderTimeout = 20ms;
/// An application that resumes after a pause catches up within this time.
constexpr Duration kMinLagDuration = 50ms;
/// A receive buffer of 8 MiB holds 3,640 datagrams of 1,200 bytes.
constexpr std::size_t kMaxTimedOutCount = 4096;

}  // namespace

ReceiptTracker::~ReceiptTracker() {
  port_.read_receipts();
  port_.remove_tracker(id_);
  for (std::size_t index = 0; index < pending_.size(); ++index) {
    settle_unconfirmed(pending_[index]);
  }
}

receipts::Header ReceiptTracker::make_header(TimePoint now, const Delivery& delivery,
                                             std::size_t batch_index) {
  receipts::Header header =
      port_.make_header(add_notice_ ? receipts::Header::kHasVersion1Header : 0);
  header.remaining_us = static_cast<std::uint32_t>((delivery.deadline - now) / 1us);
  header.deadline_ns = static_cast<std::uint64_t>(delivery.deadline.time_since_epoch() / 1ns);
  nonces_[batch_index] = port_.draw_nonce();
  header.token = port_.make_token(
      id_, first_index_ + static_cast<std::uint32_t>(pending_.size() + batch_index),
      nonces_[batch_index]);
  return header;
}

void ReceiptTracker::add_datagrams(TimePoint now, std::span<const Delivery> deliveries,
                                   std::string_view peer_name) {
  if (add_notice_ && (!peer_name_ || *peer_name_ != peer_name)) {
    peer_name_ = std::make_shared<const std::string>(peer_name);
  }
  for (std::size_t index = 0; index < deliveries.size(); ++index) {
    const Delivery& delivery = deliveries[index];
    pending_.push_back({delivery.receipt,
                        now,
                        delivery.deadline,
                        {peer_name_, delivery.epoch, delivery.sequence},
                        delivery.payload.size(),
                        nonces_[index]});
    monitor_.get_share().add_datagrams({1, delivery.payload.size()});
  }
}

void ReceiptTracker::handle_receipt(TimePoint arrival_time, receipts::ReceiptType type,
                                    std::uint32_t index, std::uint32_t nonce) {
  if (const auto entry = timed_out_.extract({index, nonce});
      entry && type == receipts::ReceiptType::expired) {
    report_gap(entry.mapped());
  }
  const std::uint32_t offset = index - first_index_;
  if (offset >= pending_.size() || pending_[offset].nonce != nonce || pending_[offset].is_settled) {
    return;
  }
  PendingDatagram& datagram = pending_[offset];
  if (offset < answered_count_) {
    loss_timeout_ =
        std::clamp(2 * (arrival_time - datagram.answer_time), loss_timeout_, kReorderTimeout);
  }
  const bool is_delivered =
      type == receipts::ReceiptType::read && arrival_time <= datagram.deadline;
  if (is_delivered) {
    datagram.receipt.confirm();
    ++counters_.forwarded;
  } else if (type == receipts::ReceiptType::read) {
    settle_unconfirmed(datagram);
  } else {
    counters_.count_drops(ChannelDropReason::application_expired);
    report_gap(datagram.position);
  }
  datagram.receipt = {};
  datagram.is_settled = true;
  has_resumed_ = true;
  monitor_.get_consumer().receipt_time.store(arrival_time, std::memory_order_relaxed);
  release_share(arrival_time, offset + 1, !is_delivered);
  remove_settled_datagrams();
}

void ReceiptTracker::release_share(TimePoint now, std::size_t count, bool is_missed) {
  const Duration wait = std::max(now - pending_[count - 1].send_time, Duration::zero());
  min_wait_ = std::min(min_wait_, wait);
  const bool is_prompt = wait < min_wait_ + ConsumerShare::kMinTargetWait;
  ConsumerShare& share = monitor_.get_share();
  for (; answered_count_ < count; ++answered_count_) {
    pending_[answered_count_].answer_time = now;
    share.remove_datagrams(now, {1, pending_[answered_count_].payload_size}, is_prompt);
  }
  has_missed_ |= is_missed;
  count_losses(now);
  // An application that reads at intervals has long waits, but leaves no backlog.
  const bool has_backlog =
      answered_count_ < pending_.size() &&
      now - pending_[answered_count_].send_time >= min_wait_ + ConsumerShare::kMinTargetWait;
  lag_start_time_ = has_backlog ? std::min(lag_start_time_, now) : kNever;
  has_missed_ &= has_backlog;
  // A window would only add to the losses of an application that no other robot shares.
  if (now - kMinLagDuration >= lag_start_time_ && (has_missed_ || share.exceeds_burst()) &&
      share.has_other_flows()) {
    share.start_window(now);
  }
}

void ReceiptTracker::count_losses(TimePoint now) {
  for (; examined_count_ < answered_count_; ++examined_count_) {
    const PendingDatagram& datagram = pending_[examined_count_];
    if (datagram.is_settled) {
      monitor_.get_share().add_losses(now, std::exchange(lost_count_, 0));
    } else if (now > datagram.answer_time + loss_timeout_) {
      ++lost_count_;
      has_missed_ = true;
    } else {
      return;
    }
  }
}

bool ReceiptTracker::handle_timeouts(TimePoint now) {
  count_losses(now);
  const std::size_t initial_count = pending_.size();
  for (; expired_count_ < pending_.size() && now > pending_[expired_count_].deadline;
       ++expired_count_) {
    // No application may use the datagram any more, so a planned move need not wait for it.
    pending_[expired_count_].receipt.mark_stalled();
  }
  while (!pending_.empty() && now > pending_.front().deadline +
                                        (answered_count_ > 0 ? kReorderTimeout : kReportTimeout)) {
    PendingDatagram& datagram = pending_.front();
    if (answered_count_ == 0 && std::exchange(has_resumed_, false)) {
      timed_out_.clear();
    }
    if (answered_count_ > 0 && timed_out_.size() == kMaxTimedOutCount) {
      timed_out_.erase(timed_out_.begin());
    }
    if (datagram.position.peer_name && timed_out_.size() < kMaxTimedOutCount) {
      timed_out_[{first_index_, datagram.nonce}] = datagram.position;
    }
    settle_unconfirmed(datagram);
    remove_settled_datagrams();
  }
  return pending_.size() < initial_count;
}

void ReceiptTracker::offer_conditional_gaps(
    absl::FunctionRef<bool(const Notice&, const receipts::Token&)> send_notice) {
  const auto offer_gap = [&](Position& position, std::uint32_t index, std::uint32_t nonce) {
    if (position.peer_name &&
        send_notice({{RecordType::conditional_gap, 1, position.epoch, position.sequence},
                     *position.peer_name},
                    receipts::complement_token(port_.make_token(id_, index, nonce)))) {
      position.peer_name = nullptr;
    }
    return !position.peer_name;
  };
  for (std::uint32_t offset = 0; offset < pending_.size(); ++offset) {
    if (PendingDatagram& datagram = pending_[offset];
        !datagram.is_settled &&
        !offer_gap(datagram.position, first_index_ + offset, datagram.nonce)) {
      return;
    }
  }
  for (auto& [key, position] : timed_out_) {
    if (!offer_gap(position, key.first, key.second)) {
      return;
    }
  }
}

void ReceiptTracker::report_gap(const Position& position) {
  if (position.peer_name) {
    add_notice_({{RecordType::gap, 1, position.epoch, position.sequence}, *position.peer_name});
  }
}

void ReceiptTracker::settle_unconfirmed(PendingDatagram& datagram) {
  if (!std::exchange(datagram.is_settled, true)) {
    datagram.receipt.mark_unknown();
    counters_.count_drops(ChannelDropReason::unconfirmed);
  }
}

void ReceiptTracker::remove_settled_datagrams() {
  for (; !pending_.empty() && pending_.front().is_settled; ++first_index_) {
    const PendingDatagram datagram = pending_.pop_front();
    if (answered_count_ == 0) {
      monitor_.get_share().remove_datagrams(datagram.deadline, {1, datagram.payload_size}, false);
    }
    for (std::size_t* const count : {&answered_count_, &examined_count_, &expired_count_}) {
      *count -= std::min<std::size_t>(*count, 1);
    }
  }
}

}  // namespace mpdgram::daemon
