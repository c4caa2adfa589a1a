#include "daemon/channels/consumer_share.h"

#include <algorithm>
#include <utility>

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
/// From a prompt read to a refusal that renews the window. After a longer time, the application's
/// sleep has filled the window, and not the flow's rate.
constexpr Duration kMaxRenewalDelay = 10ms;
/// Over about the latest kLossHistoryCount datagrams.
constexpr double kOverflowLossRatio = 0.15;
constexpr double kLossHistoryCount = 256;

std::size_t estimate_charge(const SendSize& size) {
  return size.byte_count + kDatagramOverhead * size.datagram_count;
}

}  // namespace

ConsumerShare::ConsumerShare(std::shared_ptr<Consumer> consumer) : consumer_(std::move(consumer)) {
  ++consumer_->flow_count;
}

ConsumerShare::~ConsumerShare() {
  set_unread_size(0);
  --consumer_->flow_count;
}

bool ConsumerShare::allow_send(TimePoint now, bool is_nearly_full) {
  if (now < window_expiry_ && unread_size_ >= window_size_) {
    // Prompt reads have opened it, so it regulates the flow.
    if (window_size_ > kMinWindowSize && now < prompt_read_time_ + kMaxRenewalDelay) {
      window_expiry_ = now + window_duration_;
    }
    return false;
  }
  return !is_nearly_full || !has_other_flows() || !exceeds_mean();
}

bool ConsumerShare::exceeds_burst() const { return unread_size_ > kMaxBurstSize; }

void ConsumerShare::start_window(TimePoint now) {
  if (!has_exceeded_mean_) {
    return;
  }
  if (now >= window_expiry_ + kMinWindowDuration) {
    window_duration_ = kMinWindowDuration;
  } else if (now >= window_expiry_) {
    window_duration_ = std::min(2 * window_duration_, kMaxWindowDuration);
  }
  window_size_ = kMinWindowSize;
  window_expiry_ = now + window_duration_;
}

void ConsumerShare::add_losses(TimePoint now, std::size_t lost_count) {
  const auto count = static_cast<double>(lost_count);
  loss_ratio_ += (count - (count + 1) * loss_ratio_) / (kLossHistoryCount + count);
  has_overflow_ = loss_ratio_ > kOverflowLossRatio || (has_overflow_ && now < window_expiry_);
  if (has_overflow_ && lost_count > 0 && has_other_flows()) {
    start_window(now);
  }
}

void ConsumerShare::add_datagrams(const SendSize& size) {
  set_unread_size(unread_size_ + estimate_charge(size));
  has_exceeded_mean_ = exceeds_mean();
}

void ConsumerShare::remove_datagrams(TimePoint now, const SendSize& size, bool is_prompt) {
  const std::size_t charge = std::min(estimate_charge(size), unread_size_);
  prompt_read_time_ = is_prompt ? now : prompt_read_time_;
  if (!is_prompt) {
    window_size_ = std::max(window_size_, kMinWindowSize + charge / 2) - charge / 2;
  } else if (window_size_ < std::max(kMaxBurstSize, 2 * unread_size_)) {
    window_size_ += charge / (has_overflow_ ? 16 : 2);
  }
  set_unread_size(unread_size_ - charge);
}

bool ConsumerShare::exceeds_mean() const {
  // A flow with sparse traffic needs its share although it usually has nothing unread.
  const std::size_t flow_count = std::max<std::size_t>(consumer_->unread_flow_count, 2);
  return unread_size_ * flow_count > consumer_->unread_size;
}

void ConsumerShare::set_unread_size(std::size_t size) {
  if (unread_size_ == 0 && size > 0) {
    ++consumer_->unread_flow_count;
  } else if (unread_size_ > 0 && size == 0) {
    --consumer_->unread_flow_count;
  }
  consumer_->unread_size += size - std::exchange(unread_size_, size);  // Wraps for a decrease.
}

}  // namespace mpdgram::daemon
