#include "lab/emulator/emulator_worker.h"

#include <algorithm>
#include <thread>

namespace mpdgram::emulator {
namespace {

/// The shortest time between two iterations. A sleeping worker collects batches, and senders do not
/// pay for waking it. Kernel timestamps keep the wait out of a packet's entry into the model.
constexpr Duration kIterationInterval = std::chrono::microseconds{200};
constexpr Duration kMaxWait = std::chrono::milliseconds{20};
constexpr std::size_t kMaxUdpPayloadSize = 65'535;
constexpr std::size_t kReceiveBatchCapacity = 32;
constexpr std::size_t kMaxRelayBatchCount = 16;
/// After a robot has changed its source port, replies still pass through the previous mapping.
constexpr std::size_t kMappingsPerLink = 2;
constexpr int kSocketBufferSize = 16 << 20;

io::UdpSocketOptions make_socket_options(const SocketAddress& address) {
  return {.local_address = address,
          .receive_buffer_size = kSocketBufferSize,
          .send_buffer_size = kSocketBufferSize,
          .allows_fragmentation = true};
}

bool has_address(const RobotAddresses& addresses, const SocketAddress& source) {
  return std::ranges::any_of(addresses, [&](const auto& entry) { return entry.second == source; });
}

}  // namespace

EmulatorWorker::EmulatorWorker(const EmulatorConfig& config, emulation::LinkModel& model,
                               std::size_t index, io::Poller poller, io::UdpSocket replay_socket)
    : config_(config),
      model_(model),
      index_(index),
      path_count_(model.get_config().paths.size()),
      poller_(std::move(poller)),
      mappings_((model.get_config().robot_count / config.layout.worker_count + 1) * path_count_ *
                kMappingsPerLink),
      replay_socket_(std::move(replay_socket)),
      receive_batch_(kReceiveBatchCapacity, kMaxUdpPayloadSize),
      result_{.network = emulation::make_empty_statistics(model.get_config())} {
  for (std::size_t gateway = 0; gateway < config.gateways.size(); ++gateway) {
    gateway_indices_[config.gateways[gateway]] = gateway;
  }
}

Result<std::unique_ptr<EmulatorWorker>> EmulatorWorker::open(const EmulatorConfig& config,
                                                             emulation::LinkModel& model,
                                                             std::size_t index) {
  auto poller = io::Poller::open();
  auto replay_socket = io::UdpSocket::open(
      {.local_address = get_source_address(config.gateways[0]), .allows_fragmentation = true});
  if (!poller || !replay_socket) {
    return tl::unexpected{poller ? replay_socket.error() : poller.error()};
  }
  std::unique_ptr<EmulatorWorker> worker{
      new EmulatorWorker{config, model, index, *std::move(poller), *std::move(replay_socket)}};
  const std::size_t gateway_count = config.gateways.size();
  for (std::size_t token = 0; token < worker->path_count_ * gateway_count; ++token) {
    auto socket = worker->open_polled_socket(
        emulator::get_relay_address(config.layout, worker->path_count_, gateway_count, index,
                                    token / gateway_count, token % gateway_count),
        token);
    if (!socket) {
      return tl::unexpected{socket.error()};
    }
    worker->relay_sockets_.push_back(*std::move(socket));
  }
  return worker;
}

const SocketAddress& EmulatorWorker::get_relay_address(std::size_t path,
                                                       std::size_t gateway) const {
  return relay_sockets_[path * config_.gateways.size() + gateway].get_local_address();
}

void EmulatorWorker::relay_packets(const std::stop_token& stop_token) {
  TimePoint background_time = io::read_host_time();
  while (!stop_token.stop_requested()) {
    const TimePoint start = io::read_host_time();
    const TimePoint wake_time = std::min(queue_.get_next_time(), report_queues(start));
    auto tokens = poller_.wait_for_events(std::min(io::get_timeout(start, wake_time), kMaxWait));
    while (!tokens.empty()) {
      for (const std::uint64_t token : tokens) {
        receive_packets(token);
      }
      if (io::read_host_time() - start > kIterationInterval) {
        break;
      }
      tokens = poller_.wait_for_events({});
    }
    process_due_packets();
    // Background traffic lags by kMaxWait, so that it does not overtake another worker's packets.
    if (index_ == 0 && start - background_time > kMaxWait) {
      model_.advance_bottlenecks(std::exchange(background_time, start));
    }
    std::this_thread::sleep_for(start + kIterationInterval - io::read_host_time());
  }
}

TimePoint EmulatorWorker::report_queues(TimePoint now) {
  TimePoint report_time = kNever;
  for (emulation::Flow flow; config_.queue_observer && index_ == 0 && flow.path < path_count_;
       ++flow.path) {
    if (auto* const reporter =
            model_.has_link(0, flow.path) ? model_.find_queue_reporter(flow) : nullptr) {
      if (const auto queued_bytes = reporter->poll_report(now)) {
        config_.queue_observer(flow, *queued_bytes);
      }
      report_time = std::min(report_time, reporter->get_report_time());
    }
  }
  return report_time;
}

EmulatorResult EmulatorWorker::get_result() const {
  EmulatorResult result = result_;
  for (const io::UdpSocket& socket : relay_sockets_) {
    result.health.socket_drop_count += socket.get_receive_drop_count();
  }
  for (const Mapping& mapping : mappings_) {
    if (mapping.socket) {
      result.health.socket_drop_count += mapping.socket->get_receive_drop_count();
    }
  }
  return result;
}

Result<io::UdpSocket> EmulatorWorker::open_polled_socket(const SocketAddress& address,
                                                         std::size_t token) {
  auto socket = io::UdpSocket::open(make_socket_options(address));
  if (socket) {
    if (const auto added = poller_.add_descriptor(socket->get_descriptor(), token); !added) {
      return tl::unexpected{added.error()};
    }
  }
  return socket;
}

std::size_t EmulatorWorker::get_mapping_index(const emulation::Flow& flow) const {
  const std::size_t link_index = flow.robot / config_.layout.worker_count * path_count_ + flow.path;
  return link_index * kMappingsPerLink + flow.mapping % kMappingsPerLink;
}

void EmulatorWorker::receive_packets(std::size_t token) {
  if (token >= relay_sockets_.size()) {
    Mapping& mapping = mappings_[token - relay_sockets_.size()];
    for (const ReceivedPacket& packet : mapping.socket->receive(receive_batch_)) {
      handle_downlink_packet(mapping, packet);
    }
    return;
  }
  // A relay socket serves many robots, so it gets more batches per turn than a mapping socket.
  for (std::size_t batch_count = 0; batch_count < kMaxRelayBatchCount; ++batch_count) {
    const auto packets = relay_sockets_[token].receive(receive_batch_);
    for (const ReceivedPacket& packet : packets) {
      handle_uplink_packet(token, packet);
    }
    if (packets.size() < kReceiveBatchCapacity) {
      break;
    }
  }
}

void EmulatorWorker::handle_uplink_packet(std::size_t relay_index, const ReceivedPacket& received) {
  const SocketAddress& source = received.route.remote;
  const std::size_t path = relay_index / config_.gateways.size();
  const auto robot =
      model_.get_config().robot_count == 1 ? 0 : find_robot(config_.layout, path_count_, source);
  if (!robot || *robot % config_.layout.worker_count != index_ || !model_.has_link(*robot, path)) {
    return;
  }
  emulation::Flow flow{.robot = *robot,
                       .gateway = static_cast<std::uint16_t>(relay_index % config_.gateways.size()),
                       .path = static_cast<std::uint8_t>(path)};
  flow.mapping = assign_mapping(received.arrival_time, flow, source);
  enter_link(flow, received);
}

emulation::MappingId EmulatorWorker::assign_mapping(TimePoint now, emulation::Flow flow,
                                                    const SocketAddress& source) {
  const auto get_addresses = [&](emulation::MappingId mapping) -> RobotAddresses& {
    flow.mapping = mapping;
    return mappings_[get_mapping_index(flow)].robot_addresses;
  };
  emulation::Nat& nat = model_.get_nat(flow);
  // A new socket replaces another after a robot's restart, and sends beside it in a port change.
  const auto previous = static_cast<emulation::MappingId>(nat.get_latest_mapping() - 1);
  if (nat.has_mapping(now, previous) && has_address(get_addresses(previous), source)) {
    (void)nat.refresh_mapping(now);  // The two mappings share one timeout.
    get_addresses(previous)[flow.gateway] = source;
    return previous;
  }
  const RobotAddresses& latest_addresses = get_addresses(nat.get_latest_mapping());
  if (latest_addresses.contains(flow.gateway) && !has_address(latest_addresses, source)) {
    nat.add_mapping(now);
  }
  const emulation::MappingId mapping = nat.refresh_mapping(now);
  RobotAddresses& addresses = get_addresses(mapping);
  if (&addresses != &latest_addresses) {
    addresses = latest_addresses;
  }
  addresses[flow.gateway] = source;
  return mapping;
}

void EmulatorWorker::handle_downlink_packet(const Mapping& mapping,
                                            const ReceivedPacket& received) {
  if (const auto gateway = gateway_indices_.find(received.route.remote);
      gateway != gateway_indices_.end()) {
    emulation::Flow flow = mapping.flow;
    flow.gateway = gateway->second;
    flow.direction = emulation::Direction::down;
    enter_link(flow, received);
  }
}

void EmulatorWorker::enter_link(const emulation::Flow& flow, const ReceivedPacket& received) {
  if (config_.observer) {
    config_.observer(index_, received.arrival_time, flow, received.bytes);
  }
  emulation::Packet packet = pool_.make_packet(received.arrival_time, flow, received.bytes);
  if (config_.queue_observer && flow.robot == 0 && flow.direction == emulation::Direction::up) {
    if (emulation::QueueReporter* const reporter = model_.find_queue_reporter(flow)) {
      reporter->add_packet(received.arrival_time, packet.get_wire_size());
    }
  }
  const bool is_admitted = model_.enter_link(packet, result_.network);
  schedule_next_stage(std::move(packet), is_admitted);
}

void EmulatorWorker::schedule_next_stage(emulation::Packet packet, bool is_admitted) {
  injected_packets_.clear();
  if (!is_admitted || (!packet.is_deferred && packet.remaining_bottleneck_count == 0 &&
                       !model_.leave_link(packet, pool_, injected_packets_))) {
    pool_.release_buffer(std::move(packet.bytes));
    return;
  }
  queue_.push_packet(std::move(packet));
  for (emulation::Packet& injected : injected_packets_) {
    queue_.push_packet(std::move(injected));
  }
}

void EmulatorWorker::process_due_packets() {
  const TimePoint now = io::read_host_time();
  while (queue_.get_next_time() <= now) {
    emulation::Packet packet = queue_.pop_packet();
    if (packet.is_deferred) {
      const bool is_admitted = model_.enter_link(packet, result_.network);
      schedule_next_stage(std::move(packet), is_admitted);
    } else if (packet.remaining_bottleneck_count > 0) {
      const bool is_admitted = model_.cross_bottleneck(packet, result_.network);
      schedule_next_stage(std::move(packet), is_admitted);
    } else {
      forward_packet(packet);
      pool_.release_buffer(std::move(packet.bytes));
    }
  }
}

void EmulatorWorker::forward_packet(const emulation::Packet& packet) {
  const emulation::Flow& flow = packet.flow;
  const bool is_uplink = flow.direction == emulation::Direction::up;
  if (!is_uplink && !model_.get_nat(flow).has_mapping(packet.time, flow.mapping)) {
    return;
  }
  const SocketAddress& destination =
      is_uplink ? config_.gateways[flow.gateway]
                : mappings_[get_mapping_index(flow)].robot_addresses[flow.gateway];
  io::UdpSocket* socket = find_sending_socket(packet);
  EmulatorHealth& health = result_.health;
  if (socket == nullptr || socket->send_to(destination, packet.bytes) != 0) {
    ++health.socket_drop_count;
    return;
  }
  const TimePoint now = io::read_host_time();
  if (config_.forward_observer && !packet.is_redundant) {
    config_.forward_observer(index_, flow, now - packet.send_time);
  }
  if (model_.get_period().find_interval(packet.time)) {
    health.add_packet(now - packet.time + packet.entry_lateness);
  }
}

io::UdpSocket* EmulatorWorker::find_sending_socket(const emulation::Packet& packet) {
  const emulation::Flow& flow = packet.flow;
  if (packet.origin == emulation::PacketOrigin::replayed) {
    return &replay_socket_;
  }
  if (flow.direction == emulation::Direction::down) {
    return &relay_sockets_[flow.path * config_.gateways.size() + flow.gateway];
  }
  // The first packet of a newer mapping replaces the socket. Identifiers wrap around.
  const std::size_t mapping_index = get_mapping_index(flow);
  Mapping& mapping = mappings_[mapping_index];
  if (!mapping.socket || static_cast<std::int16_t>(flow.mapping - mapping.flow.mapping) > 0) {
    auto socket = open_polled_socket(get_source_address(config_.gateways[0]),
                                     relay_sockets_.size() + mapping_index);
    if (!socket) {
      return nullptr;
    }
    if (mapping.socket) {
      result_.health.socket_drop_count += mapping.socket->get_receive_drop_count();
      poller_.remove_descriptor(mapping.socket->get_descriptor());
    }
    mapping.socket = *std::move(socket);
    mapping.flow = flow;
  }
  return &*mapping.socket;
}

}  // namespace mpdgram::emulator
