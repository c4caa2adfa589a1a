#include "daemon/channels/consumer_queue.h"

#include <algorithm>
#include <utility>

namespace mpdgram::daemon {
namespace {

/// Between two samples, the daemon fills at most this fraction of the free space.
constexpr std::size_t kFreeSpaceDivisor = 2;
/// An application has caught up if no datagram has waited longer than this.
constexpr Duration kMaxCaughtUpDelay = 20ms;
/// A queue that grew by more between two reads is that of an application which has paused.
constexpr std::size_t kMaxGrowthFactor = 8;
/// The default of net.core.rmem_default.
constexpr std::size_t kDefaultBufferSize = 212'992;
/// A burst has at least 8 datagrams of 1,200 bytes, which were sent within this time.
constexpr std::size_t kMinBurstSize = 18'000;
constexpr Duration kMaxBurstDuration = 20ms;
/// A read is dated to the previous sample, but not further back, since the daemon may have paused.
constexpr Duration kMaxReadBackdating = 10ms;

// The kernel charges a datagram for its sk_buff and for a buffer rounded up to a power of two.
// With UDP_GRO, the datagrams of one send call share the sk_buff.
std::size_t get_min_charge(const SendSize& size) { return size.byte_count + 512; }
std::size_t get_max_charge(const SendSize& size) {
  return 2 * size.byte_count + 1280 * size.datagram_count;
}

}  // namespace

void ConsumerQueue::handle_sample(TimePoint now, const SocketSample& sample) {
  now = std::max(now, sample_time_);  // Another worker may have read the clock later.
  const bool has_sent = unsampled_time_ != kNever;
  const bool is_lossless = sample.drop_count == sample_.drop_count;
  // Each term is a lower bound on the memory that has entered the queue.
  const std::uint64_t write_offset =
      read_offset_ +
      std::max(sample_.queue_size + (is_lossless ? min_sent_charge_ : 0), sample.queue_size);
  const bool has_read =
      std::exchange(read_offset_, write_offset - sample.queue_size) + sample.queue_size <
          write_offset &&
      (has_sent || !entries_.empty());
  // The waits of an application that is behind are its backlog, not its read interval.
  if (has_read && has_caught_up_) {
    stall_timeout_.add_read(now, measure_wait(sample_time_, read_time_));
  }
  while (!entries_.empty() && entries_.front().end_offset <= read_offset_) {
    entries_.pop_front();
  }
  if (has_sent && sample.queue_size > 0) {
    entries_.push_back({unsampled_time_, write_offset});
  }
  delay_ = measure_wait(now, kDistantPast);
  if (has_read) {
    handle_read(now, sample.queue_size);
  }
  peak_size_ = std::max(peak_size_, sample.queue_size);
  has_overflowed_ = sample.queue_size > 0 && sample.queue_size >= sample_.queue_size &&
                    sample_count_ > 0 && (has_overflowed_ || !is_lossless);
  sample_ = sample;
  sample_time_ = now;
  ++sample_count_;
  idle_time_ = starts_with_burst() ? 0s : measure_wait(now, read_time_);
  min_sent_charge_ = 0;
  max_sent_charge_ = 0;
  unsampled_time_ = kNever;
}

void ConsumerQueue::handle_read(TimePoint now, std::size_t queue_size) {
  read_time_ = std::max(sample_time_, now - kMaxReadBackdating);
  if (std::exchange(has_caught_up_, delay_ <= kMaxCaughtUpDelay)) {
    lag_start_time_ = read_time_;
  }
  const std::size_t previous_size = std::exchange(remaining_size_, queue_size);
  is_growing_ = !has_caught_up_ && queue_size > previous_size &&
                queue_size <= kMaxGrowthFactor * previous_size;
}

Duration ConsumerQueue::measure_wait(TimePoint end_time, TimePoint min_start_time) const {
  const TimePoint start_time =
      entries_.empty() ? end_time : std::max(entries_.front().time, min_start_time);
  return std::max(end_time - start_time, Duration::zero());
}

/// Returns true if the oldest unread datagrams are a burst, and at least a third of the queue. The
/// kernel shows no read until the application has read the whole burst.
bool ConsumerQueue::starts_with_burst() const {
  std::size_t burst_size = 0;
  for (std::size_t index = 0;
       index < entries_.size() && entries_[index].time <= entries_.front().time + kMaxBurstDuration;
       ++index) {
    burst_size = entries_[index].end_offset - read_offset_;
  }
  return burst_size >= std::max(kMinBurstSize, sample_.queue_size / 3);
}

bool ConsumerQueue::is_stalled(Duration min_timeout) const {
  const Duration timeout = std::max(min_timeout, get_stall_timeout());
  // The kernel frees the memory of a backlog only when all of it has been read, so `delay_` can be
  // twice the true age of the oldest datagram.
  return idle_time_ + kMinSampleInterval >= timeout || delay_ >= 2 * timeout;
}

std::uint64_t ConsumerQueue::begin_send(const SendSize& size) {
  reserved_charge_ += get_max_charge(size);
  return sample_count_;
}

void ConsumerQueue::end_send(TimePoint now, const SendSize& size, std::uint64_t ticket,
                             bool has_datagrams) {
  reserved_charge_ -= get_max_charge(size);
  max_sent_charge_ += get_max_charge(size);
  if (has_datagrams) {
    // A sample during the send may include it, and counting it twice would look like a read.
    min_sent_charge_ += ticket == sample_count_ ? get_min_charge(size) : 0;
    unsampled_time_ = std::min(unsampled_time_, now);
  }
}

bool ConsumerQueue::has_capacity(const SendSize& size) const {
  if (!sample_.max_queue_size) {
    return !has_overflowed_;
  }
  const std::size_t used_size =
      sample_.queue_size + reserved_charge_ + kFreeSpaceDivisor * max_sent_charge_;
  // An empty queue takes one datagram of any size.
  return used_size + get_max_charge(size) <= *sample_.max_queue_size ||
         (used_size == 0 && size.datagram_count == 1);
}

bool ConsumerQueue::may_be_full() const {
  return !sample_.max_queue_size &&
         get_max_size() > std::max(kDefaultBufferSize, peak_size_) / 8 * 7;
}

}  // namespace mpdgram::daemon
