#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/robot/local_paths.h"
#include "core/wire/packet.h"

namespace mpdgram::robot {

/// Sends pings, which a gateway answers without state or a key exchange, and matches the answers.
/// Only a random identifier protects an answer, so it may influence no more than the order in which
/// the robot contacts gateways.
class GatewayPinger {
 public:
  struct Answer {
    PeerId gateway{};
    unsigned round = 0;
    Duration rtt{};  ///< Without the time for which the ping waited in the gateway's socket.
  };

  /// The references must outlive the pinger.
  GatewayPinger(const PublicKey& robot_key, const LocalPaths& paths, RandomSource& random);

  /// Makes every ping an operator query. Its identifier is public, so `secret` protects the answer.
  void use_operator_queries(const PublicKey& robot_key, std::uint64_t secret);
  /// Queues a ping to each address of `gateways`, on `path_id` or else on every path.
  void queue_pings(std::span<const PeerId> gateways, unsigned round,
                   std::optional<PathId> path_id = std::nullopt);
  /// Forgets all pings, so that their answers are ignored.
  void clear();
  /// Returns nothing unless `packet` is the first answer to one of the pings.
  [[nodiscard]] std::optional<Answer> handle_packet(const ReceivedPacket& packet,
                                                    const wire::PacketView& view);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) {
    return sent_count_ < pings_.size() ? write_next_ping(now, buffer) : std::nullopt;
  }

 private:
  [[nodiscard]] std::optional<Transmit> write_next_ping(TimePoint now, std::span<std::byte> buffer);

  struct Ping {
    PeerId gateway{};
    unsigned round = 0;
    Route route;
    TimePoint send_time = kNever;  ///< kNever before the transmission and after the answer.
  };

  std::vector<Ping> pings_;  ///< Indexed by sequence number, from `first_number_` on.
  PacketNumber first_number_ = 0;
  bool sends_operator_queries_ = false;
  std::size_t sent_count_ = 0;
  ConnectionId id_{};
  std::uint8_t steering_byte_;
  const LocalPaths& paths_;
  RandomSource& random_;
};

}  // namespace mpdgram::robot
