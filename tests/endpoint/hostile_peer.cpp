#include "endpoint/hostile_peer.h"

#include <stdexcept>

#include "core/crypto/packet_key.h"
#include "core/wire/options.h"

namespace mpdgram::endpoint {
namespace {

using crypto::Role;

enum class Mutation : std::uint8_t {
  none,
  overwrite_option_byte,
  prepend_option,
  remove_options,
  reuse_previous_options,
  resize_payload,
  change_type,
  change_sequence_number,
  change_acknowledgement_number,
  change_subflow,
  change_source,
  count,
};

/// Random bytes would rarely have a type that the receiver knows.
constexpr std::array<std::uint8_t, 16> kOptionTypes{1,  32, 33,  34,  35,  38,  39,  46,
                                                    46, 46, 121, 122, 123, 125, 125, 200};

void prepend_option(wire::ByteReader& script, std::vector<std::byte>& options) {
  const auto type = kOptionTypes[script.read_integer<std::uint8_t>() % kOptionTypes.size()];
  const auto body = script.read_bytes(script.read_integer<std::uint8_t>() % 80);
  options.insert(options.begin(), body.begin(), body.end());
  options.insert(options.begin(), {std::byte{type}, static_cast<std::byte>(body.size() + 2)});
}

void mutate_packet(wire::ByteReader& script, const PlainPacket& previous, PlainPacket& packet) {
  const auto read_byte = [&] { return script.read_integer<std::uint8_t>(); };
  wire::PacketHeader& header = packet.header;
  switch (static_cast<Mutation>(read_byte() % static_cast<int>(Mutation::count))) {
    case Mutation::overwrite_option_byte:
      if (!packet.options.empty()) {
        const std::size_t index = read_byte() % packet.options.size();
        packet.options[index] = std::byte{read_byte()};
      }
      break;
    case Mutation::prepend_option:
      prepend_option(script, packet.options);
      break;
    case Mutation::remove_options:
      packet.options.clear();
      break;
    case Mutation::reuse_previous_options:
      packet.options = previous.options;
      break;
    case Mutation::resize_payload:
      packet.payload.resize(6 * read_byte());
      break;
    case Mutation::change_type:
      header.type = static_cast<wire::PacketType>(read_byte() % 10);
      header.reset.code = static_cast<wire::ResetCode>(read_byte());
      break;
    case Mutation::change_sequence_number:
      header.sequence_number += script.read_integer<std::int16_t>() / 16;
      break;
    case Mutation::change_acknowledgement_number:
      header.acknowledgement_number += script.read_integer<std::int8_t>();
      break;
    case Mutation::change_subflow:
      (header.source_port == wire::kGatewayPort ? header.destination_port : header.source_port) =
          read_byte();
      break;
    case Mutation::change_source:
      packet.source.port = read_byte();
      break;
    default:
      break;
  }
}

void require_condition(bool condition, const char* failure) {
  if (!condition) {
    throw std::logic_error{failure};
  }
}

}  // namespace

crypto::ConnectionSecret start_compromised_connection(TestFleet& fleet) {
  TestPacket request;
  std::optional<crypto::ConnectionSecret> secret;
  fleet.filter = [&](const TestPacket& packet) {
    if (packet.is_uplink()) {
      request = packet;
    } else if (!secret) {
      secret = fleet.recover_secret(request);
    }
    return true;
  };
  fleet.start_gateway(0);
  fleet.start_robot(0);
  fleet.run_for(fleet.options.path_delays[0]);
  fleet.filter = nullptr;
  return secret.value();
}

std::optional<PlainPacket> open_packet(const crypto::ConnectionSecret& secret, TestPacket packet) {
  const wire::PacketView view = packet.parse();
  crypto::PacketKey key{secret, packet.get_subflow_id(),
                        packet.is_uplink() ? Role::robot : Role::gateway};
  if (!key.open_packet(view.header.sequence_number, packet.bytes, view.header_size)) {
    return std::nullopt;
  }
  return PlainPacket{
      packet.source,
      packet.destination,
      view.header,
      {view.options.begin(), view.options.end()},
      {packet.bytes.begin() + view.header_size, packet.bytes.end() - crypto::kTagSize}};
}

TestPacket seal_packet(const crypto::ConnectionSecret& secret, const PlainPacket& packet) {
  TestPacket sealed{packet.source, packet.destination, std::vector<std::byte>(kMaxPacketSize)};
  wire::ByteWriter writer{sealed.bytes};
  const auto write_truncated = [&](std::span<const std::byte> bytes, std::size_t size_limit) {
    writer.write_bytes(bytes.first(std::min(bytes.size(), size_limit - writer.get_size())));
  };
  wire::begin_header(packet.header, writer);
  write_truncated(packet.options, wire::kMaxHeaderSize);
  const std::size_t header_size = wire::finish_header(sealed.bytes, writer);
  write_truncated(packet.payload, kMaxPacketSize - crypto::kTagSize);
  sealed.bytes.resize(writer.get_size() + crypto::kTagSize);
  crypto::PacketKey key{secret, sealed.get_subflow_id(),
                        sealed.is_uplink() ? Role::robot : Role::gateway};
  key.seal_packet(packet.header.sequence_number, sealed.bytes, header_size);
  return sealed;
}

void run_hostile_peer_script(std::span<const std::byte> script) {
  TestFleet fleet{{.robot_count = 2, .path_delays = {5ms, 10ms}}};
  const crypto::ConnectionSecret secret = start_compromised_connection(fleet);
  wire::ByteReader reader{script};
  // The first byte selects the first packet, so that the handshakes are mutated in some runs.
  int skip_count = reader.read_integer<std::uint8_t>();
  PlainPacket previous;
  fleet.filter = [&](TestPacket& packet) {
    auto plain = reader.get_remaining_size() > 0 ? open_packet(secret, packet) : std::nullopt;
    if (plain && --skip_count < 0) {
      for (int count = reader.read_integer<std::uint8_t>() % 4; count > 0; --count) {
        mutate_packet(reader, previous, *plain);
      }
      packet = seal_packet(secret, *plain);
      previous = *plain;
    }
    return true;
  };
  fleet.start_all(60ms);
  fleet.robots[0].payload_sizes = {100, 3000, 100};  // A message of three fragments.
  fleet.start_traffic(10ms);
  fleet.run_for(700ms);
  fleet.stop_traffic();
  fleet.run_for(60ms);  // The hold and the transit time.

  const TestRobot& conforming_robot = fleet.robots[1];
  const std::size_t expected_count = conforming_robot.offered_count;
  require_condition(fleet.gateways[0].count_deliveries(PeerId{1}) >= expected_count &&
                        conforming_robot.deliveries.size() >= expected_count,
                    "the conforming robot lost datagrams");
  for (TestNode* node : std::array<TestNode*, 2>{&fleet.robots[0], &fleet.gateways[0]}) {
    node->core->abort(fleet.get_time());
    fleet.flush_node(*node);
    require_condition(node->core->is_closed(), "an endpoint did not close");
  }
}

}  // namespace mpdgram::endpoint
