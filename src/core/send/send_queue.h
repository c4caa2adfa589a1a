#pragma once

#include <array>
#include <numeric>

#include "base/payload_pool.h"
#include "base/ring_queue.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::transfer {

struct QueuedDatagram {
  PayloadPool::Handle payload;
  SendId send_id = 0;
  TimePoint deadline;
  /// When the datagram is refused if it is still queued.
  TimePoint queue_deadline;
  Duration lifetime{};
  ChannelId channel = 0;
  Priority priority = Priority::normal;
};

/// The accepted datagrams that have not been transmitted: by priority, then in order of arrival.
class SendQueue {
 public:
  void push_datagram(QueuedDatagram datagram) {
    ++count_;
    bytes_[static_cast<std::size_t>(datagram.priority)] += get_packet_size(datagram);
    queues_[static_cast<std::size_t>(datagram.priority)].push_back(std::move(datagram));
  }

  QueuedDatagram pop_datagram() {
    QueuedDatagram datagram = queues_[find_first_level()].pop_front();
    --count_;
    bytes_[static_cast<std::size_t>(datagram.priority)] -= get_packet_size(datagram);
    return datagram;
  }

  [[nodiscard]] const QueuedDatagram& front() const { return queues_[find_first_level()].front(); }
  [[nodiscard]] bool empty() const { return count_ == 0; }
  /// Returns the UDP payload bytes of the queued packets that have `priority` or a higher one.
  [[nodiscard]] std::size_t get_bytes(Priority priority) const {
    return std::reduce(bytes_.begin(), bytes_.begin() + static_cast<std::size_t>(priority) + 1);
  }

 private:
  static std::size_t get_packet_size(const QueuedDatagram& datagram) {
    return datagram.payload->get_payload().size() + wire::kDataPacketOverhead;
  }

  [[nodiscard]] std::size_t find_first_level() const {
    return std::ranges::find(queues_, false, &RingQueue<QueuedDatagram>::empty) - queues_.begin();
  }

  std::size_t count_ = 0;
  std::array<std::size_t, kPriorityCount> bytes_{};
  std::array<RingQueue<QueuedDatagram>, kPriorityCount> queues_;
};

}  // namespace mpdgram::transfer
