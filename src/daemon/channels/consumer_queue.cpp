#include "daemon/channels/consumer_queue.h"

#include <algorithm>

#include "mpdgram/datagram.h"

namespace mpdgram::daemon {
namespace {

/// Between two samples, one sender fills at most this fraction of the free space.
constexpr std::size_t kFreeSpaceDivisor = 4;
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
/// Between a worker's samples of a socket that others sample too. Twice that while one is doing so.
constexpr Duration kSharedSampleInterval = 10ms;

// The kernel charges a datagram for its sk_buff and for a buffer rounded up to a power of two.
// With UDP_GRO, the datagrams of one send call share the sk_buff.
std::size_t get_min_charge(const SendSize& size) { return size.byte_count + 512; }
std::size_t get_max_charge(const SendSize& size) {
  return 2 * size.byte_count + 1280 * size.datagram_count;
}

}  // namespace

std::unique_lock<std::mutex> ConsumerQueue::lock_backlog() {
  std::unique_lock lock{backlog_->mutex};
  next_released_charge_ = backlog_->released_charge;
  return lock;
}

bool ConsumerQueue::can_postpone_sample(TimePoint now) const {
  const Duration age = now - sample_time_;
  return (age < kSharedSampleInterval && backlog_->sample_count != own_sample_count_) ||
         (age < 2 * kSharedSampleInterval && !std::unique_lock{backlog_->mutex, std::try_to_lock});
}

void ConsumerQueue::handle_sample(TimePoint now, const SocketSample& sample) {
  ConsumerBacklog& backlog = *backlog_;
  auto& entries = backlog.entries;
  const auto measure_wait = [&](TimePoint end_time, TimePoint min_start_time) {
    const TimePoint start_time =
        entries.empty() ? end_time : std::max(entries.front().time, min_start_time);
    return std::max(end_time - start_time, Duration::zero());
  };
  const std::uint64_t previous_read_offset = backlog.read_offset;
  detect_other_sender(sample.queue_size);
  released_charge_ = next_released_charge_;
  update_offsets(sample);
  const bool has_sent = sent_.datagram_count > 0;
  const bool has_read = read_offset_ > previous_read_offset && (has_sent || !entries.empty());
  // The sends to a member of a group do not advance the offsets, so its prompt reads do not either.
  const bool is_prompt = std::exchange(has_unsampled_send_, false) && sample.queue_size == 0;
  // The waits of an application that is behind are its backlog, not its read interval.
  if ((has_read || is_prompt) && backlog.has_caught_up) {
    backlog.stall_timeout.add_read(now, measure_wait(backlog.sample_time, backlog.read_time));
  }
  while (!entries.empty() && entries.front().end_offset <= read_offset_) {
    entries.pop_front();
  }
  if (has_sent && sample.queue_size > 0) {
    entries.push_back({sample_time_, write_offset_});
  }
  delay_ = measure_wait(now, kDistantPast);
  if (has_read) {
    backlog.read_time = std::max(backlog.sample_time, now - kMaxReadBackdating);
    if (std::exchange(backlog.has_caught_up, delay_ <= kMaxCaughtUpDelay)) {
      backlog.lag_start_time = backlog.read_time;
    }
    const std::size_t previous_size = std::exchange(backlog.remaining_size, sample.queue_size);
    backlog.is_growing = !backlog.has_caught_up && sample.queue_size > previous_size &&
                         sample.queue_size <= kMaxGrowthFactor * previous_size;
  }
  is_growing_ = backlog.is_growing;
  lag_duration_ = backlog.has_caught_up ? 0s : backlog.read_time - backlog.lag_start_time;
  idle_time_ = starts_with_burst() ? 0s : measure_wait(now, backlog.read_time);
  stall_timeout_ = backlog.stall_timeout.get_timeout();
  backlog.sample_time = now;
  peak_size_ = std::max(peak_size_, sample.queue_size);
  has_overflowed_ = sample.queue_size > 0 && sample.queue_size >= sample_.queue_size &&
                    (has_overflowed_ || sample.drop_count != sample_.drop_count);
  sample_ = sample;
  sample_time_ = now;
  sent_ = {};
}

/// Returns true if the oldest unread datagrams are a burst, and at least a third of the queue. The
/// kernel shows no read until the application has read the whole burst.
bool ConsumerQueue::starts_with_burst() const {
  const auto& entries = backlog_->entries;
  std::size_t burst_size = 0;
  for (std::size_t index = 0;
       index < entries.size() && entries[index].time <= entries.front().time + kMaxBurstDuration;
       ++index) {
    burst_size = entries[index].end_offset - read_offset_;
  }
  return burst_size >= std::max<std::size_t>(kMinBurstSize, (write_offset_ - read_offset_) / 3);
}

void ConsumerQueue::detect_other_sender(std::size_t queue_size) {
  const std::uint64_t max_charge = backlog_->reserved_charge - reservation_size_ - released_charge_;
  has_other_sender_ = has_other_sender_ || queue_size > sample_.queue_size + max_charge;
}

void ConsumerQueue::prepare_send(std::optional<std::size_t> queue_size) {
  detect_other_sender(queue_size.value_or(0));
  discard_sampled_charge();
}

/// Another worker's sample may have seen the sends so far, and they must not count twice.
void ConsumerQueue::discard_sampled_charge() {
  const std::uint64_t sample_count = backlog_->sample_count;
  if (std::exchange(backlog_sample_count_, sample_count) != sample_count) {
    min_sent_charge_ = 0;
    has_unsampled_send_ = false;
  }
}

void ConsumerQueue::update_offsets(const SocketSample& sample) {
  discard_sampled_charge();
  backlog_sample_count_ = ++backlog_->sample_count;
  own_sample_count_ = backlog_sample_count_;
  const std::size_t sent_charge = std::exchange(min_sent_charge_, 0);
  const bool is_lossless = sample.drop_count == sample_.drop_count;
  // Each term is a lower bound on the memory that has entered the queue.
  write_offset_ = std::max(backlog_->write_offset + (is_lossless ? sent_charge : 0),
                           backlog_->read_offset + sample.queue_size);
  backlog_->write_offset = write_offset_;
  backlog_->read_offset = write_offset_ - sample.queue_size;
  read_offset_ = backlog_->read_offset;
}

bool ConsumerQueue::is_stalled(Duration min_timeout) const {
  const Duration timeout = std::max(min_timeout, stall_timeout_);
  // The kernel frees the memory of a backlog only when all of it has been read, so `delay_` can be
  // twice the true age of the oldest datagram.
  return idle_time_ + kMinSampleInterval >= timeout || delay_ >= 2 * timeout;
}

void ConsumerQueue::handle_send(const SendSize& size, bool has_entered) {
  min_sent_charge_ += has_entered ? get_min_charge(size) : 0;
  has_unsampled_send_ = true;
  sent_.datagram_count += size.datagram_count;
  sent_.byte_count += size.byte_count;
}

bool ConsumerQueue::has_capacity(const SendSize& size) const {
  return has_capacity(size, backlog_->reserved_charge);
}

bool ConsumerQueue::may_be_full(const SendSize& size) const {
  const std::size_t used_size =
      sample_.queue_size + (backlog_->reserved_charge - released_charge_) + get_max_charge(size);
  return !sample_.max_queue_size &&
         (has_overflowed_ || used_size > std::max(kDefaultBufferSize, peak_size_) / 8 * 7);
}

bool ConsumerQueue::reserve_capacity(const SendSize& size) {
  const std::uint64_t charge = get_max_charge(size);
  sole_reserved_charge_ = backlog_->released_charge + charge;
  for (std::uint64_t reserved = backlog_->reserved_charge; has_capacity(size, reserved);) {
    if (backlog_->reserved_charge.compare_exchange_weak(reserved, reserved + charge)) {
      reservation_size_ = charge;
      return true;
    }
  }
  return false;
}

bool ConsumerQueue::has_capacity(const SendSize& size, std::uint64_t reserved_charge) const {
  const std::size_t used_size =
      sample_.queue_size + std::max<std::size_t>(kFreeSpaceDivisor * get_max_charge(sent_),
                                                 reserved_charge - released_charge_);
  // An empty queue takes one datagram of any size.
  return !sample_.max_queue_size || used_size + get_max_charge(size) <= *sample_.max_queue_size ||
         (used_size == 0 && size.datagram_count == 1);
}

}  // namespace mpdgram::daemon
