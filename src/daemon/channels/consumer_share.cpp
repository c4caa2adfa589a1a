#include "daemon/channels/consumer_share.h"

#include <algorithm>

namespace mpdgram::daemon {
namespace {

/// About what the kernel charges for a datagram besides its payload.
constexpr std::size_t kDatagramOverhead = 800;
/// 8 datagrams of 1,200 bytes, and two frames of 128.
constexpr std::size_t kMinWindowSize = 16'000;
constexpr std::size_t kMaxBurstSize = 512'000;
/// A window that stays minimal may be that of an application that reads at intervals, so it ends.
/// It lasts twice as long if it is needed again within the first of these times.
constexpr Duration kMinWindowDuration = 2s;
constexpr Duration kMaxWindowDuration = 64s;

}  // namespace

ConsumerShare::ConsumerShare(std::shared_ptr<ConsumerBacklog> backlog)
    : backlog_(std::move(backlog)) {
  ++backlog_->flow_count;
}

ConsumerShare::~ConsumerShare() {
  set_unread_size(0);
  --backlog_->flow_count;
}

std::optional<ChannelDropReason> ConsumerShare::check_send(TimePoint now,
                                                           const ConsumerQueue& queue,
                                                           Duration min_timeout) {
  const bool is_stalled = queue.is_stalled(min_timeout);
  const bool needs_window = unread_size_ > kMaxBurstSize
                                ? queue.is_overloaded() || queue.is_growing()
                                : queue.is_overloaded() && is_stalled;
  if (has_exceeded_mean_ && needs_window) {
    start_window(now);
  }
  if (is_stalled) {
    return ChannelDropReason::application_stalled;
  }
  if (now < window_expiry_ && unread_size_ >= window_size_) {
    if (window_size_ > kMinWindowSize) {  // Prompt reads have opened it, so it regulates the flow.
      window_expiry_ = now + window_duration_;
    }
    return ChannelDropReason::application_overflow;
  }
  return queue.is_nearly_full() && backlog_->flow_count > 1 && exceeds_mean()
             ? std::optional{ChannelDropReason::application_overflow}
             : std::nullopt;
}

void ConsumerShare::start_window(TimePoint now) {
  if (now >= window_expiry_ + kMinWindowDuration) {
    window_duration_ = kMinWindowDuration;
  } else if (now >= window_expiry_) {
    window_duration_ = std::min(2 * window_duration_, kMaxWindowDuration);
  }
  window_size_ = kMinWindowSize;
  window_expiry_ = now + window_duration_;
}

void ConsumerShare::add_datagram(std::size_t payload_size) {
  set_unread_size(unread_size_ + payload_size + kDatagramOverhead);
  has_exceeded_mean_ = exceeds_mean();
}

void ConsumerShare::remove_datagram(const ConsumerQueue& queue, std::size_t payload_size,
                                    Duration wait) {
  const std::size_t size = std::min(payload_size + kDatagramOverhead, unread_size_);
  if (wait >= queue.get_stall_timeout() * 2 / 5) {
    window_size_ = std::max(window_size_, kMinWindowSize + size / 2) - size / 2;
  } else if (window_size_ < std::max(kMaxBurstSize, 2 * unread_size_)) {
    window_size_ += size / 2;
  }
  set_unread_size(unread_size_ - size);
}

bool ConsumerShare::exceeds_mean() const {
  // A flow with sparse traffic needs its share although it usually has nothing unread.
  const std::size_t flow_count = std::max<std::size_t>(backlog_->unread_flow_count, 2);
  return unread_size_ * flow_count > backlog_->unread_size;
}

void ConsumerShare::set_unread_size(std::size_t size) {
  if (unread_size_ == 0 && size > 0) {
    ++backlog_->unread_flow_count;
  } else if (unread_size_ > 0 && size == 0) {
    --backlog_->unread_flow_count;
  }
  backlog_->unread_size += size - std::exchange(unread_size_, size);  // Wraps for a decrease.
}

}  // namespace mpdgram::daemon
