#include "runtime/driver/socket_table.h"

#include <algorithm>
#include <cstring>

namespace mpdgram::runtime {
namespace {

/// Bounds one call of receive_packets, so that a flood cannot starve timers and the application.
constexpr std::size_t kMaxPacketsPerRead = 512;
constexpr std::size_t kPrefetchDistance = 2;

const SocketAddress& get_local_address(const Route& route, const io::UdpSocket& socket) {
  return route.local.family == AddressFamily::unspecified ? socket.get_local_address()
                                                          : route.local;
}

}  // namespace

SocketTable::SocketTable(io::Poller& poller, const io::Clock& clock, std::size_t batch_capacity,
                         std::shared_ptr<io::PacketCapture> capture)
    : poller_(poller),
      clock_(clock),
      capture_(std::move(capture)),
      receive_batch_(batch_capacity),
      send_batch_(batch_capacity) {}

Result<void> SocketTable::add_socket(PathId path_id, io::UdpSocket socket) {
  Entry entry{path_id, std::move(socket)};
  return update_polling(entry, has_wakeups_).map([&] { entries_.push_back(std::move(entry)); });
}

void SocketTable::remove_socket(PathId path_id) {
  if (Entry* const entry = find_entry(path_id)) {
    other_drop_count_ += entry->socket.get_receive_drop_count();
    update_polling(*entry, false);
    entries_.erase(entries_.begin() + (entry - entries_.data()));
  }
}

void SocketTable::set_wakeups_enabled(bool is_enabled) {
  has_wakeups_ = is_enabled;
  for (Entry& entry : entries_) {
    // After a failure, the socket is still read at each timeout, and the next call tries again.
    update_polling(entry, is_enabled);
  }
}

Result<void> SocketTable::update_polling(Entry& entry, bool is_polled) {
  if (is_polled && !entry.is_polled) {
    return poller_
        .add_descriptor(entry.socket.get_descriptor(), static_cast<std::uint64_t>(entry.path_id))
        .map([&entry] { entry.is_polled = true; });
  }
  if (!is_polled && std::exchange(entry.is_polled, false)) {
    poller_.remove_descriptor(entry.socket.get_descriptor());
  }
  return {};
}

SocketTable::Entry* SocketTable::find_entry(PathId path_id) {
  const auto entry = std::ranges::find(entries_, path_id, &Entry::path_id);
  return entry == entries_.end() ? nullptr : &*entry;
}

void SocketTable::mark_readable(PathId path_id) {
  if (Entry* const entry = find_entry(path_id)) {
    entry->is_readable = true;
  }
}

bool SocketTable::has_backlog() const { return std::ranges::any_of(entries_, &Entry::is_readable); }

std::size_t SocketTable::receive_packets(endpoint::EndpointCore& core) {
  std::size_t total_count = 0;
  for (Entry& entry : entries_) {
    entry.is_readable |= !entry.is_polled;
    std::size_t packet_count = 0;
    while (entry.is_readable && packet_count < kMaxPacketsPerRead) {
      packet_count += receive_batch(core, entry);
    }
    total_count += packet_count;
  }
  return total_count;
}

std::size_t SocketTable::receive_batch(endpoint::EndpointCore& core, Entry& entry) {
  std::span<ReceivedPacket> packets = entry.socket.receive(receive_batch_, clock_);
  const std::size_t packet_count = packets.size();
  entry.is_readable = packet_count == receive_batch_.get_capacity();
  const TimePoint now = clock_.get_time();
  entry.overload_policy.handle_read(now, entry.is_readable);
  while (!packets.empty() &&
         packets.front().arrival_time < entry.overload_policy.get_drop_threshold(now)) {
    packets = packets.subspan(1);
    ++other_drop_count_;
  }
  for (std::size_t index = 0; index < packets.size(); ++index) {
    if (index + kPrefetchDistance < packets.size()) {
      core.prefetch_state(packets[index + kPrefetchDistance]);
    }
    ReceivedPacket& packet = packets[index];
    packet.route.path = entry.path_id;
    packet.arrival_time = OverloadPolicy::get_reported_arrival_time(now, packet.arrival_time);
    if (capture_) {
      capture_->record_packet(io::Direction::received,
                              get_local_address(packet.route, entry.socket), packet.route.remote,
                              packet.bytes);
    }
    core.handle_packet(now, packet);
  }
  return packet_count;
}

void SocketTable::transmit_packets(endpoint::EndpointCore& core, TimePoint now) {
  Entry* batch_entry = nullptr;
  while (true) {
    const std::span<std::byte> buffer = send_batch_.get_buffer();
    const std::optional<Transmit> transmit = core.poll_transmit(now, buffer);
    if (!transmit) {
      break;
    }
    Entry* const entry = find_entry(transmit->route.path);
    if (entry == nullptr) {
      continue;
    }
    if (entry != batch_entry && !send_batch_.is_empty()) {
      send_batch(batch_entry);
      std::memcpy(send_batch_.get_buffer().data(), buffer.data(), transmit->size);
    }
    batch_entry = entry;
    if (capture_) {
      capture_->record_packet(io::Direction::sent,
                              get_local_address(transmit->route, entry->socket),
                              transmit->route.remote, buffer.first(transmit->size));
    }
    send_batch_.commit_packet(transmit->route, transmit->size);
    if (send_batch_.is_full()) {
      send_batch(entry);
      now = clock_.get_time();
    }
  }
  send_batch(batch_entry);
}

void SocketTable::send_batch(Entry* entry) {
  if (entry != nullptr) {
    send_error_count_ += entry->socket.send(send_batch_).packet_count;
  }
}

void SocketTable::fill_statistics(Statistics& statistics) const {
  statistics.socket_send_errors = send_error_count_;
  statistics.socket_receive_drops = other_drop_count_;
  for (const Entry& entry : entries_) {
    statistics.socket_receive_drops += entry.socket.get_receive_drop_count();
  }
  if (capture_ && statistics.log_error.empty()) {
    statistics.log_error = capture_->get_error().value_or(Error{}).message;
  }
}

}  // namespace mpdgram::runtime
