#include "core/subflow/subflow.h"

#include <algorithm>
#include <cassert>
#include <utility>

namespace mpdgram::subflow {

Subflow::Subflow(const SubflowIdentity& subflow_identity, const crypto::ConnectionSecret& secret,
                 StateMachine state_machine, const Route& route, TimePoint mtu_probe_time)
    : mtu(mtu_probe_time, to_packet_size(kMaxMtu, route.remote)),
      machine(std::move(state_machine)),
      send_key(secret, subflow_identity.number, to_role(subflow_identity.is_robot)),
      receive_key(secret, subflow_identity.number, to_role(!subflow_identity.is_robot)),
      routes({.route = route}),
      identity(subflow_identity) {}

PacketBuilder::PacketBuilder(Subflow& subflow, const ControlPacket& packet,
                             std::span<std::byte> buffer)
    : subflow_(subflow),
      buffer_(buffer),
      writer_(buffer.first(kMaxPacketSize - crypto::kTagSize)),
      number_(subflow.machine.get_sequence().allocate_number()) {
  const SubflowIdentity& identity = subflow.identity;
  const PacketNumber greatest_received =
      subflow.machine.get_sequence().get_history().get_greatest();
  wire::begin_header(
      {.type = packet.type,
       .source_port = identity.is_robot ? identity.get_id() : wire::kGatewayPort,
       .destination_port = identity.is_robot ? wire::kGatewayPort : identity.get_id(),
       .connection_id = identity.connection_id,
       .sequence_number = number_,
       .acknowledgement_number = packet.acknowledgement_number.value_or(greatest_received),
       .reset = packet.reset},
      writer_);
}

Transmit PacketBuilder::finish_packet(const Route& route, Payload payload) {
  const std::size_t header_size = wire::finish_header(buffer_, writer_);
  writer_.write_bytes(payload);
  return seal_packet(route, header_size);
}

Transmit PacketBuilder::finish_padded_packet(const Route& route, std::size_t packet_size) {
  const std::size_t header_size = wire::finish_header(buffer_, writer_);
  std::ranges::fill(
      writer_.reserve_bytes(packet_size - std::min(packet_size, header_size + crypto::kTagSize)),
      std::byte{0});
  return seal_packet(route, header_size);
}

Transmit PacketBuilder::seal_packet(const Route& route, std::size_t header_size) {
  assert(!writer_.has_failed());
  const std::size_t size = writer_.get_size() + crypto::kTagSize;
  subflow_.send_key.seal_packet(number_, buffer_.first(size), header_size);
  subflow_.sent.count_packet(route, size);
  return {route, size};
}

}  // namespace mpdgram::subflow
