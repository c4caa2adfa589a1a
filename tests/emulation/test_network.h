#pragma once

#include <memory>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "lab/emulation/virtual_network.h"

namespace mpdgram::emulation {

using namespace std::chrono_literals;

/// With the IP and UDP headers, a packet takes 1 ms at 8 Mbit/s.
inline constexpr std::size_t kTestPayloadSize = 1000 - kIpUdpHeaderSize;
/// The downlink to the first NAT mapping of robot 0.
inline constexpr Flow kDownlink{.mapping = 1, .direction = Direction::down};

/// Returns the network of a 10 s scenario with four robots, in which `keys` continue the table of
/// the path "p". `trace` is the content of the file "trace.csv".
NetworkConfig make_test_config(const std::string& keys, const std::string& trace = "");

/// Drives a VirtualNetwork with two gateways, whose traffic starts at time 0.
class TestNetwork {
 public:
  explicit TestNetwork(NetworkConfig config, std::size_t shard_count = 1);
  explicit TestNetwork(const std::string& keys) : TestNetwork(make_test_config(keys)) {}

  void schedule_packet(Duration time, const Flow& flow, std::vector<std::byte> bytes);
  void schedule_packets(std::size_t count, Duration start, Duration interval,
                        const Flow& flow = {});
  /// Sends the scheduled packets, and returns the arrivals of each shard in turn. Call it once.
  std::vector<Packet> collect_arrivals();
  /// Returns the number at `pointer`, such as "/wire_bytes/up", in the report.
  double get_report_value(const std::string& pointer);

 private:
  std::vector<Packet> run_shard(std::size_t index);

  ShardAssignment assignment_;
  std::unique_ptr<VirtualNetwork> network_;
  std::vector<Packet> scheduled_packets_;
};

/// Returns the member `time` of the packets in `direction`, in milliseconds.
std::vector<double> get_times_ms(const std::vector<Packet>& packets,
                                 TimePoint Packet::*time = &Packet::time,
                                 Direction direction = Direction::up);

}  // namespace mpdgram::emulation
