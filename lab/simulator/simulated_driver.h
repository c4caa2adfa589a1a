#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "core/endpoint/endpoint_core.h"
#include "lab/application/test_application.h"
#include "lab/emulation/virtual_network.h"
#include "lab/history/wire_tap.h"
#include "lab/simulator/simulated_clock.h"
#include "lab/simulator/simulated_disk.h"
#include "runtime/driver/driver.h"

namespace mpdgram::lab {

/// What the hosts of one simulator thread share. They run one at a time.
struct ShardContext final : TrueClock {
  ShardContext(emulation::NetworkShard& network_shard, Recorder& wire_recorder)
      : network(network_shard), wire_tap(wire_recorder) {}
  [[nodiscard]] TrueTime get_true_time() const override { return now; }

  TrueTime now{};  ///< The time of the host that is running.
  emulation::NetworkShard& network;
  WireTap wire_tap;
  std::array<std::byte, kMaxPacketSize> packet_buffer{};
  LogBatch log_batch;
};

/// Connects one core to the virtual network, a simulated clock and a simulated disk.
class SimulatedDriver final : public runtime::Driver {
 public:
  /// The referenced objects must outlive the driver.
  SimulatedDriver(ProcessId process, const SimulatedClock& clock, endpoint::EndpointCore& core,
                  SimulatedDisk& disk, ShardContext& shard)
      : process_(process), clock_(clock), core_(core), disk_(disk), shard_(shard) {
    update_wall_clock();
  }

  [[nodiscard]] TimePoint get_time() const override { return clock_.to_local_time(shard_.now); }
  [[nodiscard]] int get_descriptor() const override { return -1; }
  void process() override;
  void flush() override;

  /// Queues `packet`, which must stay valid until the next call of process.
  void enqueue_packet(emulation::Packet& packet);
  /// Queues a copy of `packet`, or drops it if the socket's receive buffer is full.
  void enqueue_packet_copy(const emulation::Packet& packet);
  /// Returns when process is next due, apart from arrivals.
  [[nodiscard]] TrueTime get_wake_time() const;
  /// Discards all further output, as the process is killed.
  void disconnect_output() { is_connected_ = false; }

 private:
  void update_wall_clock();
  void enqueue_bytes(const emulation::Packet& packet, std::span<std::byte> bytes);
  void send_packet(const Transmit& transmit);

  ProcessId process_;
  SimulatedClock clock_;
  endpoint::EndpointCore& core_;
  SimulatedDisk& disk_;
  ShardContext& shard_;
  bool is_connected_ = true;
  std::vector<ReceivedPacket> received_packets_;
  std::vector<std::vector<std::byte>> packet_copies_;
  std::size_t copied_byte_count_ = 0;
};

}  // namespace mpdgram::lab
