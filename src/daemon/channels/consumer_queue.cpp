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
  // Each term is a lower bound on the memory that has entered the queue.
  write_offset_ = std::max({write_offset_ + std::exchange(min_sent_charge_, 0),
                            backlog_->write_offset, backlog_->read_offset + sample.queue_size});
  backlog_->write_offset = write_offset_;
  backlog_->read_offset = write_offset_ - sample.queue_size;
  auto& entries = backlog_->entries;
  while (!entries.empty() && entries.front().end_offset <= backlog_->read_offset) {
    entries.pop_front();
  }
  if (sent_.datagram_count > 0 && sample.queue_size > 0) {
    entries.push_back({sample_time_, write_offset_});
  }
  delay_ = entries.empty() ? Duration::zero() : now - std::min(now, entries.front().time);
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
