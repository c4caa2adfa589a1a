#include "daemon/channels/consumer_queue.h"

#include <algorithm>

#include "mpdgram/datagram.h"

namespace mpdgram::daemon {
namespace {

/// Between two samples, one sender fills at most this fraction of the free space.
constexpr std::size_t kFreeSpaceDivisor = 4;

// The kernel charges a datagram for its sk_buff and for a buffer rounded up to a power of two.
// With UDP_GRO, the datagrams of one send call share the sk_buff.
std::size_t get_min_charge(const SendSize& size) { return size.byte_count + 512; }
std::size_t get_max_charge(const SendSize& size) {
  return 2 * size.byte_count + 1280 * size.datagram_count;
}

}  // namespace

void ConsumerQueue::handle_sample(TimePoint now, const SocketSample& sample) {
  const std::size_t size_without_reads = sample_.queue_size + std::exchange(min_sent_charge_, 0);
  read_size_ += size_without_reads - std::min(size_without_reads, sample.queue_size);
  while (!backlog_.empty() && backlog_.front().end <= read_size_) {
    backlog_.pop_front();
  }
  if (sent_.datagram_count > 0 && sample.queue_size > 0) {
    backlog_.push_back({sample_time_, read_size_ + sample.queue_size});
  }
  sample_ = sample;
  sample_time_ = now;
  sent_ = {};
}

void ConsumerQueue::handle_send(const SendSize& size) {
  min_sent_charge_ += get_min_charge(size);
  sent_.datagram_count += size.datagram_count;
  sent_.byte_count += size.byte_count;
}

bool ConsumerQueue::has_capacity(const SendSize& size) const {
  const std::size_t used_size = sample_.queue_size + kFreeSpaceDivisor * get_max_charge(sent_);
  // An empty queue takes one datagram of any size.
  return used_size + get_max_charge(size) <= sample_.max_queue_size ||
         (used_size == 0 && size.datagram_count == 1);
}

}  // namespace mpdgram::daemon
