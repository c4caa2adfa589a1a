#include "lab/simulator/simulated_driver.h"

#include "lab/emulation/virtual_address.h"

namespace mpdgram::lab {
namespace {

constexpr std::size_t kRobotReceiveBufferSize = std::size_t{256} << 10U;
constexpr std::size_t kGatewayReceiveBufferSize = std::size_t{8} << 20U;

}  // namespace

void SimulatedDriver::process() {
  const TimePoint now = get_time();
  update_wall_clock();
  for (const ReceivedPacket& packet : received_packets_) {
    core_.handle_packet(now, packet);
  }
  received_packets_.clear();
  packet_copies_.clear();
  copied_byte_count_ = 0;
  while (disk_.get_next_commit_time() <= shard_.now) {
    core_.handle_log_commit(now, disk_.complete_commit(), true);
  }
  if (core_.get_next_timeout() <= now) {
    core_.handle_timeout(now);
  }
  flush();
}

void SimulatedDriver::flush() {
  if (!is_connected_) {
    return;
  }
  const TimePoint now = get_time();
  while (const std::optional<Transmit> transmit = core_.poll_transmit(now, shard_.packet_buffer)) {
    send_packet(*transmit);
  }
  while (core_.poll_log_batch(now, shard_.log_batch)) {
    disk_.submit_batch(shard_.now, shard_.log_batch);
  }
}

void SimulatedDriver::enqueue_packet(emulation::Packet& packet) {
  enqueue_bytes(packet, packet.bytes);
}

void SimulatedDriver::enqueue_packet_copy(const emulation::Packet& packet) {
  const std::size_t buffer_size =
      process_.role == ProcessRole::robot ? kRobotReceiveBufferSize : kGatewayReceiveBufferSize;
  if (copied_byte_count_ + packet.get_wire_size() <= buffer_size) {
    copied_byte_count_ += packet.get_wire_size();
    enqueue_bytes(packet, packet_copies_.emplace_back(packet.bytes));
  }
}

TrueTime SimulatedDriver::get_wake_time() const {
  if (core_.has_application_output()) {
    return shard_.now;
  }
  return std::min(clock_.to_true_time(core_.get_next_timeout()), disk_.get_next_commit_time());
}

void SimulatedDriver::update_wall_clock() {
  core_.set_wall_clock_offset(clock_.to_wall_time(shard_.now) - get_time().time_since_epoch());
}

void SimulatedDriver::enqueue_bytes(const emulation::Packet& packet, std::span<std::byte> bytes) {
  received_packets_.push_back({emulation::get_arrival_route(packet),
                               clock_.to_local_time(packet.time.time_since_epoch()), bytes});
}

void SimulatedDriver::send_packet(const Transmit& transmit) {
  const std::optional<emulation::Flow> flow =
      process_.role == ProcessRole::robot
          ? emulation::find_uplink_flow(process_.index, transmit.route)
          : emulation::find_downlink_flow(process_.index, transmit.route);
  if (flow) {
    const auto bytes = std::span{shard_.packet_buffer}.first(transmit.size);
    shard_.wire_tap.observe_packet(flow->robot, process_.role, bytes);
    shard_.network.send(TimePoint{shard_.now}, *flow, bytes);
  }
}

}  // namespace mpdgram::lab
