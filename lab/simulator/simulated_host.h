#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "lab/history/history.h"
#include "lab/scenario/timeline.h"
#include "lab/simulator/ingress_queue.h"
#include "lab/simulator/simulated_worker.h"

namespace mpdgram::simulator {

/// Returns the actions of each host, by its first process.
[[nodiscard]] std::map<history::ProcessId, std::vector<scenario::ProcessAction>>
group_process_actions(const scenario::Scenario& scenario);

/// Returns the key that signs a scenario's gateway lists, or its forged ones.
[[nodiscard]] crypto::SigningKey make_authority_key(bool is_forged);

/// Keeps the packets that arrive in one window.
class ArrivalBuffer {
 public:
  /// Calls `visit_packet` with each arrival before `window_end`. It is valid until the next call.
  void take_packets(emulation::NetworkShard& network, history::TrueTime window_end,
                    const auto& visit_packet) {
    std::size_t count = 0;
    while (emulation::Packet* packet = network.poll_arrival(TimePoint{window_end - Duration{1}})) {
      if (count == packets_.size()) {
        packets_.push_back(*packet);
      }
      // The network gets a packet of the previous window in exchange, and reuses its buffer.
      emulation::Packet& arrival = packets_[count++];
      std::swap(arrival, *packet);
      visit_packet(arrival);
    }
  }

 private:
  std::deque<emulation::Packet> packets_;
};

/// The machine of one robot, gateway or operator. It starts, kills, pauses and drains its process
/// as the scenario says, and steers each packet to one of the process's workers.
class SimulatedHost {
 public:
  /// `id` names the first process, and `actions` are this host's own, in order of time.
  SimulatedHost(history::ProcessId id, std::vector<scenario::ProcessAction> actions,
                const FleetDefinition& fleet, ShardContext& shard, history::History& history);
  SimulatedHost(const SimulatedHost&) = delete;
  SimulatedHost& operator=(const SimulatedHost&) = delete;
  ~SimulatedHost() { destroy_workers(); }

  /// Sets when the first window begins, which is otherwise at time 0.
  void set_boot_time(history::TrueTime time) { boot_time_ = time; }
  /// `start_time` is the end of the latest window.
  void start_traffic(history::TrueTime start_time);
  /// Takes the arrivals of the next window in order of time. They must stay valid through it.
  void add_arrival(emulation::Packet& packet) { arrivals_.push_back(&packet); }
  /// Runs everything that is due before `window_end`. Throws std::runtime_error if the process
  /// cannot start, or keeps reporting work without any time passing.
  void run_window(history::TrueTime window_end);
  /// Kills the process, if it runs. `time` is the end of the latest window.
  void kill_process(history::TrueTime time);
  /// Tells the checker if `packet`, which is for this host, has been in the network for long at
  /// `now`.
  void record_delay(const emulation::Packet& packet, history::TrueTime now);

  /// Not for a gateway: returns true if its process runs and has no connection.
  [[nodiscard]] bool is_connecting() const {
    return !workers_.empty() && !workers_.front().get_application().has_connection();
  }

 private:
  void apply_conditions(const scenario::GatewayConditions& conditions);
  void publish_due_lists();
  void open_membership();
  void handle_arrival(emulation::Packet& packet);
  [[nodiscard]] history::TrueTime get_next_action_time() const;
  void apply_action(scenario::ProcessActionKind kind);
  void record_transition(history::Transition transition, Duration stall_duration = {});
  void start_process();
  void run_workers();
  void end_process();
  void destroy_workers();

  history::ProcessId id_;
  const FleetDefinition& fleet_;
  ShardContext& shard_;
  std::deque<SimulatedDisk> disks_;                     ///< Each worker has a log of its own.
  std::optional<takeover::StoredLease> stored_lease_;   ///< A robot's shared memory.
  std::shared_ptr<membership::Membership> membership_;  ///< Its text survives a restart.
  std::size_t applied_list_change_count_ = 0;
  application::TakeoverProcess takeover_;
  std::deque<SimulatedWorker> workers_;  ///< Empty while no process runs.
  std::vector<emulation::Packet*> arrivals_;
  IngressQueue ingress_queue_;
  history::TrueTime wake_time_ = history::kEndOfTime;
  history::TrueTime next_action_time_ = history::kEndOfTime;
  history::TrueTime boot_time_{};
  bool is_initial_start_due_;
  bool is_paused_ = false;

  std::optional<history::TrueTime> traffic_start_;
  emulation::Schedule<scenario::GatewayConditions> conditions_;
  std::vector<scenario::ProcessAction> actions_;
  std::size_t applied_action_count_ = 0;
  std::vector<history::Recorder*> recorders_;  ///< Indexed by incarnation.
  std::uint32_t started_process_count_ = 0;
  Epoch latest_epoch_ = 0;
};

}  // namespace mpdgram::simulator
