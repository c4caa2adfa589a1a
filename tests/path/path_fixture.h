#pragma once

#include <gtest/gtest.h>

#include "core/path/path.h"

namespace mpdgram::path {

/// The two paths of a robot. The test plays the peer, whose clock is kPeerOffset ahead.
class PathFixture : public testing::Test {
 protected:
  static constexpr Duration kDelay = 20ms;  ///< One way, without jitter.
  static constexpr Duration kPeerOffset = 5h;
  static constexpr std::uint16_t kProbeSize = 80;

  PathFixture() {
    for (PathSlot slot = 0; slot < 2; ++slot) {
      paths.push_back(std::make_unique<Path>(slot, history, PathProperties{}, context, 2 * kDelay));
    }
    for (int index = 0; index < 50; ++index) {
      for (const auto& path : paths) {
        send_probe(*path);
        now += 2 * kDelay;
        receive_report(*path, path->greatest_sent);
      }
    }
  }

  [[nodiscard]] static PeerTime to_peer_time(TimePoint time) {
    return estimation::to_peer_time(time, kPeerOffset);
  }

  void send_probe(Path& path) {
    send_packet(path, {.acknowledgement_delay = 0s, .size = kProbeSize});
  }
  /// Sends a datagram whose SendId is its packet number, and returns that.
  PacketNumber send_data(Path& path, Duration acknowledgement_delay = 0s) {
    send_packet(path, {.acknowledgement_delay = acknowledgement_delay,
                       .size = 200,
                       .is_data = true,
                       .send_id = path.greatest_sent + 1,
                       .deadline = to_peer_time(now + kDefaultLifetime)});
    return path.greatest_sent;
  }
  /// Receives a packet that has taken `delay`.
  void receive_packet(Path& path, Duration delay = kDelay) {
    path.arrivals.handle_arrival(
        {.time = now, .send_time = to_peer_time(now - delay), .number = ++received_number_});
  }
  /// Receives a report that `greatest_received` has just arrived. `bitmap` is the Ack Vector's.
  void receive_report(Path& path, PacketNumber greatest_received, std::uint64_t bitmap = ~0ULL) {
    receive_packet(path);
    const std::array ages{wire::ArrivalAgeTicks{}};
    path.sender.handle_report(now,
                              {to_peer_time(now - kDelay), greatest_received, {bitmap, 64}, ages},
                              {.now = now, .model = path.sender.get_model()});
  }

  TimePoint now{1h};
  EndpointContext endpoint;
  ConnectionContext context{{.is_robot = true}, endpoint};
  subflow::ReceiveHistory history{1000};
  Paths paths;

 private:
  void send_packet(Path& path, estimation::SentPacket packet) {
    packet.number = ++path.greatest_sent;
    packet.send_time = now;
    path.sender.handle_packet_sent(packet);
  }

  PacketNumber received_number_ = 0;
};

}  // namespace mpdgram::path
