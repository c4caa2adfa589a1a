#pragma once

#include <array>
#include <cstddef>
#include <set>
#include <vector>

#include "base/ring_queue.h"
#include "core/robot/robot_core.h"
#include "lab/application/keyed_draw.h"
#include "lab/application/test_application.h"
#include "lab/emulation/virtual_network.h"
#include "lab/history/wire_tap.h"
#include "lab/scenario/timeline.h"
#include "lab/simulator/simulated_clock.h"
#include "lab/simulator/simulated_disk.h"
#include "runtime/driver/driver.h"

namespace mpdgram::simulator {

/// What the hosts of one simulator thread share. They run one at a time.
struct ShardContext final : application::TrueClock {
  ShardContext(emulation::NetworkShard& network_shard, history::Recorder& wire_recorder)
      : network(network_shard), wire_tap(wire_recorder) {}
  [[nodiscard]] history::TrueTime get_true_time() const override { return now; }

  history::TrueTime now{};  ///< The time of the host that is running.
  emulation::NetworkShard& network;
  history::WireTap wire_tap;
  std::array<std::byte, kMaxPacketSize> packet_buffer{};
  LogBatch log_batch;
};

/// Connects one core to the virtual network, and to a simulated clock, disk and processor.
class SimulatedDriver final : public driver::Driver {
 public:
  /// The referenced objects must outlive the driver. `robot` is `core`, or null for a gateway.
  /// To the network, each link of an operator is a robot, and `process` has the first one's index.
  SimulatedDriver(history::ProcessId process, const SimulatedClock& clock,
                  endpoint::EndpointCore& core, robot::InitiatorCore* robot, SimulatedDisk& disk,
                  ShardContext& shard)
      : process_(process), clock_(clock), core_(core), robot_(robot), disk_(disk), shard_(shard) {
    update_wall_clock();
  }

  [[nodiscard]] TimePoint get_time() const override { return clock_.to_local_time(shard_.now); }
  [[nodiscard]] int get_descriptor() const override { return -1; }
  void process() override;
  void flush() override;

  void set_conditions(const scenario::GatewayConditions& conditions) { conditions_ = conditions; }
  /// Returns when the processor has finished the work so far. The process must not run before.
  [[nodiscard]] history::TrueTime get_idle_time() const { return idle_time_; }

  /// Queues `packet`, or drops it if the socket's receive buffer is full. Unless `is_paused`, its
  /// bytes must stay valid until the next call of process or the end of the window.
  void enqueue_packet(emulation::Packet& packet, bool is_paused);
  /// Returns when a packet was last dropped before the core could see it.
  [[nodiscard]] history::TrueTime get_last_drop_time() const { return last_drop_time_; }
  /// Returns when process is next due, apart from arrivals.
  [[nodiscard]] history::TrueTime get_wake_time() const;
  /// Discards all further output, as the process is killed.
  void disconnect_output() { is_connected_ = false; }

 private:
  struct QueuedPacket {
    ReceivedPacket packet;
    std::vector<std::byte> copy;  ///< Empty if the packet is read at once.
  };

  void update_wall_clock();
  void read_packets(TimePoint now);
  void report_queues(TimePoint now);
  void count_drop();
  /// `cost` is in units of one packet.
  void charge_processor(double cost);
  /// Returns true if a gateway has needed a key exchange to send `bytes`.
  [[nodiscard]] bool record_key_exchange(std::span<const std::byte> bytes);
  void send_packet(const Transmit& transmit);

  history::ProcessId process_;
  SimulatedClock clock_;
  endpoint::EndpointCore& core_;
  robot::InitiatorCore* robot_;
  SimulatedDisk& disk_;
  ShardContext& shard_;
  bool is_connected_ = true;
  RingQueue<QueuedPacket> receive_buffer_;
  scenario::GatewayConditions conditions_;
  emulation::RandomStream loss_stream_ = application::make_stream(
      application::DrawPurpose::gateway_loss, process_.index, shard_.now.count());
  history::TrueTime idle_time_{};
  history::TrueTime queue_report_time_ = robot_ != nullptr ? shard_.now : history::kEndOfTime;
  history::TrueTime last_drop_time_ = history::TrueTime::min();
  endpoint::HostCounters counters_;
  std::set<ConnectionId> answered_requests_;
};

}  // namespace mpdgram::simulator
