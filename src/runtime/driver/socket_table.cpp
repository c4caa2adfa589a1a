#include "runtime/driver/socket_table.h"

#include <algorithm>

namespace mpdgram::driver {
namespace {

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
      receive_batch_(io::ReceiveBatch::make_for_coalescing(batch_capacity)) {}

Result<void> SocketTable::add_socket(PathId path_id, io::UdpSocket socket,
                                     SendSocketOpener open_send_socket, bool is_replaceable) {
  Entry entry{
      path_id, std::move(socket), {receive_batch_.get_capacity(), std::move(open_send_socket)}};
  entry.is_replaceable = is_replaceable;
  return update_polling(entry, has_wakeups_).map([&] {
    close_sockets(path_id, 1, 1);
    entries_.push_back(std::move(entry));
  });
}

Result<void> SocketTable::add_neighbor_socket(PathId path_id, io::UdpSocket socket) {
  Entry entry{path_id, std::move(socket), {receive_batch_.get_capacity(), {}}};
  entry.is_for_neighbors = true;
  return update_polling(entry, has_wakeups_).map([&] { entries_.push_back(std::move(entry)); });
}

void SocketTable::remove_sockets(PathId path_id) {
  for (Entry& entry : entries_) {
    entry.is_for_neighbors &= entry.path_id != path_id;
  }
  close_sockets(path_id, 0, 0);
  set_routing(path_id, {});
  errors_.erase(path_id);
}

void SocketTable::close_sockets(PathId path_id, std::ptrdiff_t oldest_count,
                                std::ptrdiff_t newest_count) {
  const auto is_of_path = [&](const Entry& entry) { return entry.is_ordinary_socket(path_id); };
  const auto end_index = std::ranges::count_if(entries_, is_of_path) - newest_count;
  auto entry = entries_.begin();
  for (std::ptrdiff_t index = 0; index < end_index; ++index) {
    entry = std::find_if(entry, entries_.end(), is_of_path);
    if (index < oldest_count) {
      ++entry;
      continue;
    }
    other_drop_count_ += entry->socket.get_receive_drop_count();
    (void)update_polling(*entry, false);
    entry = entries_.erase(entry);
  }
}

bool SocketTable::has_unanswered_socket(PathId path_id) {
  const Entry* const entry = find_entry(path_id);
  return entry != nullptr && !entry->has_received && entry != &get_oldest_entry(path_id);
}

void SocketTable::test_newest_socket(PathId path_id, unsigned copy_interval) {
  Entry& entry = *find_entry(path_id);
  entry.copy_interval = copy_interval;
  entry.is_test_due = true;
}

void SocketTable::set_source_offset(PathId path_id, std::size_t offset) {
  find_entry(path_id)->source_index = get_oldest_entry(path_id).source_index + offset;
}

const io::UdpSocket* SocketTable::find_socket(PathId path_id) {
  const Entry* const entry = find_entry(path_id);
  return entry == nullptr ? nullptr : &entry->socket;
}

bool SocketTable::set_routing(PathId path_id, const paths::PathRouting& routing) {
  const auto node = routings_.extract(path_id);
  const paths::PathRouting previous = node ? node.mapped() : paths::PathRouting{};
  bool has_better_source = false;
  for (const auto& [destination, sources] : routing.source_addresses) {
    const auto old = previous.source_addresses.find(destination);
    if (old != previous.source_addresses.end() && old->second != sources) {
      keep_source_addresses(path_id, old->second, sources);
      const Entry* const newest = find_entry(path_id);
      has_better_source =
          old->second.front() != sources.front() && newest != nullptr && newest->source_index != 0;
      break;
    }
  }
  if (!routing.source_addresses.empty() || !routing.unverified_neighbors.empty()) {
    routings_.emplace(path_id, routing);
  }
  std::erase_if(answered_neighbors_, [&](const auto& neighbor) {
    return neighbor.first == path_id && !routing.unverified_neighbors.contains(neighbor.second);
  });
  return has_better_source;
}

void SocketTable::keep_source_addresses(PathId path_id, std::span<const SocketAddress> previous,
                                        std::span<const SocketAddress> current) {
  for (Entry& entry : entries_) {
    if (entry.path_id == path_id) {
      const auto source =
          std::ranges::find(current, previous[entry.source_index % previous.size()]);
      entry.source_index = source == current.end() ? 0 : source - current.begin();
    }
  }
}

Route SocketTable::apply_source_address(Route route, const Entry& entry) const {
  const auto routing = routings_.find(route.path);
  if (routing == routings_.end()) {
    return route;
  }
  const auto& addresses = routing->second.source_addresses;
  auto sources = addresses.find(route.remote);
  if (sources == addresses.end()) {
    // An advertised address presumably needs the same source as the known ones.
    sources = std::ranges::find(addresses, route.remote.family,
                                [](const auto& other) { return other.first.family; });
  }
  if (sources != addresses.end()) {
    route.local = sources->second[entry.source_index % sources->second.size()];
  }
  return route;
}

void SocketTable::set_wakeups_enabled(bool is_enabled) {
  has_wakeups_ = is_enabled;
  for (Entry& entry : entries_) {
    // After a failure, the socket is still read at each timeout, and the next call tries again.
    (void)update_polling(entry, is_enabled);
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
  const auto entry = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& other) {
    return other.is_ordinary_socket(path_id);
  });
  return entry == entries_.rend() ? nullptr : &*entry;
}

SocketTable::Entry& SocketTable::get_oldest_entry(PathId path_id) {
  return *std::ranges::find_if(
      entries_, [&](const Entry& entry) { return entry.is_ordinary_socket(path_id); });
}

SocketTable::Entry* SocketTable::select_entry(const Transmit& transmit) {
  const Route& route = transmit.route;
  if (is_unverified_neighbor(route) && !answered_neighbors_.contains({route.path, route.remote}))
      [[unlikely]] {
    for (Entry& entry : entries_) {
      if (entry.path_id == route.path && entry.is_for_neighbors) {
        return &entry;
      }
    }
  }
  Entry* const newest = find_entry(route.path);
  if (newest == nullptr || newest->has_received) {
    return newest;
  }
  const bool is_test = std::exchange(newest->is_test_due, false);
  return transmit.has_datagram && !is_test ? &get_oldest_entry(route.path) : newest;
}

bool SocketTable::is_unverified_neighbor(const Route& route) const {
  const auto routing = routings_.find(route.path);
  return routing != routings_.end() && routing->second.unverified_neighbors.contains(route.remote);
}

void SocketTable::mark_readable(PathId path_id) {
  for (Entry& entry : entries_) {
    entry.is_readable |= entry.path_id == path_id;
  }
}

bool SocketTable::has_backlog() const { return std::ranges::any_of(entries_, &Entry::is_readable); }

std::size_t SocketTable::receive_packets(endpoint::EndpointCore& core, std::size_t max_packet_count,
                                         io::ReceiveBatch* shared_batch) {
  std::size_t total_count = 0;
  for (Entry& entry : entries_) {
    entry.is_readable |= !entry.is_polled;
    std::size_t packet_count = 0;
    while (entry.is_readable && packet_count < max_packet_count) {
      packet_count +=
          receive_batch(core, entry, shared_batch != nullptr ? *shared_batch : receive_batch_);
    }
    if (entry.is_replaceable && !entry.is_readable) {
      replace_socket(entry);
    }
    total_count += packet_count;
  }
  return total_count;
}

void SocketTable::replace_socket(Entry& entry) {
  if (auto socket = entry.sender.take_send_socket()) {
    other_drop_count_ += entry.socket.get_receive_drop_count();
    (void)update_polling(entry, false);
    entry.socket = std::move(*socket);
    (void)update_polling(entry, has_wakeups_);  // After a failure, each pass reads the socket.
  }
}

std::size_t SocketTable::receive_batch(endpoint::EndpointCore& core, Entry& entry,
                                       io::ReceiveBatch& batch) {
  const std::span<ReceivedPacket> packets = entry.socket.receive(batch, clock_);
  const std::size_t packet_count = packets.size();
  entry.is_readable = batch.is_full();
  const TimePoint now = clock_.get_time();
  // A queued error also makes a socket readable.
  if (packets.empty() && entry.socket.queues_errors()) {
    if (const auto report = entry.socket.poll_packet_too_big(scratch_buffer_)) {
      core.handle_packet_too_big(now, *report);
    }
    if (const int error_number = entry.socket.take_icmp_error(); error_number != 0) {
      errors_[entry.path_id] = {now, error_number};
    }
  }
  for (const ReceivedPacket& packet : packets.first(std::min(kPrefetchDistance, packets.size()))) {
    core.prefetch_state(packet);
  }
  for (std::size_t index = 0; index < packets.size(); ++index) {
    ReceivedPacket& packet = packets[index];
    if (!core.admit_packet(now, packet)) {
      ++discard_count_;
      continue;
    }
    if (index + kPrefetchDistance < packets.size()) {
      core.prefetch_state(packets[index + kPrefetchDistance]);
    }
    packet.route.path = entry.path_id;
    entry.has_received = true;
    if (is_unverified_neighbor(packet.route)) [[unlikely]] {
      answered_neighbors_.emplace(entry.path_id, packet.route.remote);
    }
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
  // The core names the path after it has written the packet. It writes to the batch of the previous
  // packet's socket, so only a change of path costs a copy.
  Entry* const previous = find_entry(transmit_path_id_);
  std::span<std::byte> buffer =
      previous == nullptr ? scratch_buffer_ : previous->sender.get_batch().get_buffer();
  while (std::optional<Transmit> transmit = core.poll_transmit(now, buffer)) {
    Route& route = transmit->route;
    transmit_path_id_ = route.path;
    Entry* const entry = select_entry(*transmit);
    if (entry == nullptr) {
      continue;
    }
    const auto packet = buffer.first(transmit->size);
    if (capture_) {
      capture_->record_packet(io::Direction::sent, get_local_address(route, entry->socket),
                              route.remote, packet);
    }
    bool is_copy_batch_full = false;
    if (!entry->has_received && !entry->is_for_neighbors && !transmit->has_datagram) [[unlikely]] {
      copy_to_oldest_socket(*entry, route, packet);
      is_copy_batch_full = get_oldest_entry(route.path).sender.get_batch().is_full();
    }
    route = apply_source_address(route, *entry);
    io::SendBatch& batch = entry->sender.get_batch();
    if (packet.data() == batch.get_buffer().data()) {
      batch.commit_packet(route, packet.size(), transmit->may_coalesce);
    } else {
      batch.append_packet(route, packet, transmit->may_coalesce);
    }
    if (batch.is_full() || is_copy_batch_full) {
      send_batches(core, now);
      now = clock_.get_time();
    }
    buffer = batch.get_buffer();
  }
  send_batches(core, now);
}

void SocketTable::copy_to_oldest_socket(const Entry& entry, const Route& route,
                                        std::span<const std::byte> packet) {
  Entry& oldest = get_oldest_entry(entry.path_id);
  if (&oldest != &entry && entry.transmission_count % entry.copy_interval == 0) {
    oldest.sender.get_batch().append_packet(apply_source_address(route, oldest), packet, false);
  }
}

void SocketTable::send_batches(endpoint::EndpointCore& core, TimePoint now) {
  // A gateway answers a new port only if its packet arrives before the copy.
  std::for_each(entries_.rbegin(), entries_.rend(), [&](Entry& entry) {
    entry.transmission_count += entry.sender.get_batch().is_empty() ? 0 : 1;
    if (const std::size_t count = entry.sender.send_batch(entry.socket, core, now); count > 0) {
      send_error_count_ += count;
      errors_[entry.path_id] = {now, entry.sender.get_error_number(), /*is_local=*/true};
    }
    // The old socket is read for the last time before it is replaced.
    entry.is_readable |= entry.is_replaceable && entry.sender.has_send_socket();
  });
}

std::optional<SocketError> SocketTable::find_error(PathId path_id) const {
  const auto entry = errors_.find(path_id);
  return entry != errors_.end() ? std::optional{entry->second} : std::nullopt;
}

std::size_t SocketTable::estimate_unsent_bytes(PathId path_id) const {
  std::size_t bytes = 0;
  for (const Entry& entry : entries_) {
    bytes += entry.is_ordinary_socket(path_id) ? entry.socket.estimate_unsent_bytes() : 0;
  }
  return bytes;
}

std::uint64_t SocketTable::count_receive_drops() const {
  std::uint64_t count = other_drop_count_ + discard_count_;
  for (const Entry& entry : entries_) {
    count += entry.socket.get_receive_drop_count();
  }
  return count;
}

void SocketTable::fill_statistics(Statistics& statistics) const {
  statistics.socket_send_errors = send_error_count_;
  statistics.socket_receive_drops = count_receive_drops() - discard_count_;
  statistics.datagrams.dropped[static_cast<std::size_t>(DropReason::rate_limited)] +=
      discard_count_;
  if (capture_ && statistics.state_error.empty()) {
    statistics.state_error = capture_->get_error().value_or(Error{}).message;
  }
}

}  // namespace mpdgram::driver
