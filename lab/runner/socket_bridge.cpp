#include "lab/runner/socket_bridge.h"

#include "base/duration_math.h"
#include "base/error.h"
#include "lab/application/keyed_draw.h"
#include "runtime/io/native_address.h"

namespace mpdgram::runner {
namespace {

/// Holds a driven robot's video while the thread is stalled.
constexpr int kBridgeBufferSize = 4 << 20;

}  // namespace

SocketBridge::SocketBridge(const scenario::Scenario& scenario,
                           std::span<const SocketAddress> gateways,
                           emulation::NetworkShard& network, history::Recorder& recorder,
                           TimePoint origin)
    : scenario_(scenario),
      gateways_(gateways),
      network_(network),
      recorder_(recorder),
      origin_(origin),
      loss_stream_(application::make_stream(application::DrawPurpose::gateway_loss, scenario.seed,
                                            origin.time_since_epoch().count())),
      poller_(get_or_throw(io::Poller::open())) {
  for (std::size_t gateway = 0; gateway < gateways.size(); ++gateway) {
    gateway_indices_[gateways[gateway]] = gateway;
    conditions_.push_back(scenario::make_gateway_schedule(scenario, gateway));
  }
}

void SocketBridge::receive_packets(history::TrueTime window_end) {
  // A thread that lags reads once for several windows.
  if (read_time_ < window_end) {
    read_time_ = io::read_host_time() - origin_;
    for (std::size_t count = io::Poller::kMaxEventCount; count == io::Poller::kMaxEventCount;) {
      const auto tokens = poller_.wait_for_events({});
      count = tokens.size();
      for (const std::uint64_t token : tokens) {
        read_socket(mappings_[token]);
      }
    }
  }
  while (received_packets_.get_next_time() < TimePoint{window_end}) {
    emulation::Packet packet = received_packets_.pop_packet();
    if (!draw_gateway_loss(packet)) {
      network_.send(packet.time, packet.flow, packet.bytes);
    }
    pool_.release_buffer(std::move(packet.bytes));
  }
  window_start_ = window_end;
}

void SocketBridge::read_socket(Mapping& mapping) {
  for (std::size_t count = batch_.get_capacity(); count == batch_.get_capacity();) {
    const auto packets = mapping.socket.receive(batch_);
    count = packets.size();
    for (const ReceivedPacket& received : packets) {
      const auto gateway = gateway_indices_.find(received.route.remote);
      if (gateway == gateway_indices_.end()) {
        continue;
      }
      emulation::Flow flow = mapping.flow;
      flow.gateway = gateway->second;
      flow.direction = emulation::Direction::down;
      // The packets of one socket keep their order, although two timestamps may be equal.
      mapping.arrival_time = std::max(
          {received.arrival_time - origin_, window_start_, mapping.arrival_time + Duration{1}});
      received_packets_.push_packet(
          pool_.make_packet(TimePoint{mapping.arrival_time}, flow, received.bytes));
    }
  }
}

void SocketBridge::send_packet(const emulation::Packet& packet) {
  if (draw_gateway_loss(packet)) {
    return;
  }
  const emulation::Flow& flow = packet.flow;
  if (find_or_open_socket(packet).send_to(gateways_[flow.gateway], packet.bytes) != 0) {
    ++health_.socket_drop_count;
    return;
  }
  const history::TrueTime now = io::read_host_time() - origin_;
  if (const Duration transit_time = now - packet.send_time.time_since_epoch();
      transit_time > history::kDelayedPacketThreshold && !packet.is_redundant) {
    recorder_.append_record(
        {now, flow.robot,
         history::DelayedPacketRecord{history::ProcessRole::gateway, flow.gateway, transit_time}});
  }
  if (traffic_start_ && packet.time < TimePoint{*traffic_start_ + scenario_.duration}) {
    health_.add_packet(now - packet.time.time_since_epoch());
  }
}

emulator::EmulatorHealth SocketBridge::get_health() const {
  emulator::EmulatorHealth health = health_;
  for (const Mapping& mapping : mappings_) {
    health.socket_drop_count += mapping.socket.get_receive_drop_count();
  }
  return health;
}

io::UdpSocket& SocketBridge::find_or_open_socket(const emulation::Packet& packet) {
  const emulation::Flow& flow = packet.flow;
  const bool is_replay = packet.origin == emulation::PacketOrigin::replayed;
  io::UdpSocket*& socket = sockets_[MappingKey{flow.robot, flow.path, flow.mapping, is_replay}];
  if (socket != nullptr) {
    return *socket;
  }
  // One address has too few ports for a fleet, but loopback has an address for each robot.
  const SocketAddress address = io::is_loopback(gateways_.front())
                                    ? emulator::get_loopback_address(flow.robot)
                                    : SocketAddress{};
  // The robots get each packet at its arrival time, so an early one would extend their deadlines.
  mappings_.push_back(
      {flow, get_or_throw(io::UdpSocket::open({.local_address = address,
                                               .receive_buffer_size = kBridgeBufferSize,
                                               .allows_fragmentation = true,
                                               .arrival_bias = io::ArrivalBias::later}))});
  socket = &mappings_.back().socket;
  if (!is_replay) {
    get_or_throw(poller_.add_descriptor(socket->get_descriptor(), mappings_.size() - 1));
  }
  return *socket;
}

bool SocketBridge::draw_gateway_loss(const emulation::Packet& packet) {
  const auto& schedule = conditions_[packet.flow.gateway];
  const scenario::GatewayConditions& conditions =
      traffic_start_ ? schedule.get_value(packet.time.time_since_epoch() - *traffic_start_)
                     : schedule.initial;
  return loss_stream_.draw_bernoulli(conditions.loss_ratio[packet.flow.direction]);
}

}  // namespace mpdgram::runner
