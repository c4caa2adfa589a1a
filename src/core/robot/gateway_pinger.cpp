#include "core/robot/gateway_pinger.h"

#include <algorithm>
#include <utility>

#include "core/handshake/handshake_packets.h"

namespace mpdgram::robot {

GatewayPinger::GatewayPinger(const PublicKey& robot_key, const LocalPaths& paths,
                             RandomSource& random)
    : steering_byte_(handshake::derive_steering_byte(robot_key)), paths_(paths), random_(random) {}

void GatewayPinger::use_operator_queries(const PublicKey& robot_key, std::uint64_t secret) {
  sends_operator_queries_ = true;
  id_ = handshake::derive_operator_query_id(robot_key);
  first_number_ = static_cast<std::uint32_t>(secret);
}

void GatewayPinger::queue_pings(std::span<const PeerId> gateways, unsigned round,
                                std::optional<PathId> path_id) {
  if (pings_.empty() && !gateways.empty() && !sends_operator_queries_) {
    id_ = handshake::draw_connection_id(steering_byte_, random_);
  }
  for (const PeerId gateway : gateways) {
    for (const auto& [id, path] : paths_) {
      if (id != path_id.value_or(id)) {
        continue;
      }
      for (const SocketAddress& address : get_gateway_addresses(path, gateway)) {
        pings_.push_back({gateway, round, {.path = id, .remote = address}});
      }
    }
  }
}

void GatewayPinger::clear() {
  first_number_ += sends_operator_queries_ ? sent_count_ : 0;
  pings_ = std::vector<Ping>{};
  sent_count_ = 0;
}

std::optional<GatewayPinger::Answer> GatewayPinger::handle_packet(const ReceivedPacket& packet,
                                                                  const wire::PacketView& view) {
  const auto queue_delay = handshake::decode_ping_reply(view);
  const PacketNumber index = view.header.acknowledgement_number - first_number_;
  if (!queue_delay || view.header.connection_id != id_ || index >= sent_count_) {
    return std::nullopt;
  }
  Ping& ping = pings_[index];
  if (ping.send_time == kNever || ping.route.path != packet.route.path) {
    return std::nullopt;
  }
  return Answer{ping.gateway, ping.round,
                packet.arrival_time - std::exchange(ping.send_time, kNever) - *queue_delay};
}

std::optional<Transmit> GatewayPinger::write_next_ping(TimePoint now, std::span<std::byte> buffer) {
  while (sent_count_ < pings_.size()) {
    const PacketNumber number = first_number_ + sent_count_;
    Ping& ping = pings_[sent_count_++];
    if (const auto path = paths_.find(ping.route.path);
        path != paths_.end() && path->second.link_state == LinkState::up) {
      ping.send_time = now;
      const auto packet = sends_operator_queries_ ? handshake::encode_operator_query(id_, number)
                                                  : handshake::encode_ping(id_, number);
      std::ranges::copy(packet, buffer.begin());
      return Transmit{ping.route, packet.size()};
    }
  }
  return std::nullopt;
}

}  // namespace mpdgram::robot
