#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/duration_math.h"
#include "core/endpoint/tick_policy.h"
#include "daemon/services/worker.h"

namespace mpdgram::daemon {

/// The event loop of one packet thread. It runs the thread's workers in rounds, with one tick for
/// all of them, and measures what WorkerPlacement needs.
class WorkerGroup {
 public:
  /// A round may use this much more CPU time than a tick lasts.
  static constexpr Duration kMaxRoundExcess = std::chrono::microseconds{500};
  /// With a relaxed tick, a thread may use this much CPU time to empty its sockets instead. That is
  /// a burst, which causes no backlog in the sense of endpoint::LoadMonitor.
  static constexpr Duration kMaxRelaxedBusyTime = std::chrono::milliseconds{6};
  /// The tick with urgent traffic, while the load is too low to fill a shorter one.
  static constexpr Duration kMaxPromptInterval = std::chrono::microseconds{800};
  /// A worker without packets or timeouts still runs this often, for the timeouts of its ports.
  static constexpr Duration kMaxIdleInterval = std::chrono::milliseconds{4};
  static constexpr Duration kLoadInterval = std::chrono::milliseconds{20};

  /// Whether the workers have delayed each other.
  enum class Overrun : std::uint8_t {
    none,
    single,
    /// The first round of these workers has overrun, or robots arrive in a burst. Halving the group
    /// step by step would delay some workers several times.
    surge,
  };

  struct Load {
    Overrun overrun = Overrun::none;  ///< Unless it is `none`, the other members are empty.
    Duration duration{};
    double busy_ratio = 0;  ///< The share of `duration` in which the thread did not wait for input.
    std::vector<double> worker_loads;  ///< In cores, in the order of the workers.
  };

  /// `workers` must not be empty when run_round is called.
  void set_workers(std::span<Worker* const> workers);
  /// Returns the workers, which another thread may then run.
  std::vector<Worker*> release_workers();
  /// Continues with the tick of `other`, whose load this group takes a part of.
  void copy_ticks(const WorkerGroup& other) { ticks_ = other.ticks_; }

  /// Waits for input or the tick, and runs each worker that has work. Returns a result after an
  /// overrun, which may leave workers to the next round, and otherwise every kLoadInterval.
  [[nodiscard]] std::optional<Load> run_round();

 private:
  struct Member {
    Worker* worker = nullptr;
    Duration interval_cpu_time{};        ///< Since `interval_start_`.
    TimePoint poll_time = kDistantPast;  ///< The start of the latest round that polled it.
  };

  [[nodiscard]] bool is_relaxed() const { return ticks_.get_mode() == endpoint::TickMode::relaxed; }
  void wait_for_input();
  [[nodiscard]] Overrun run_workers(TimePoint start_time, bool is_tick);
  [[nodiscard]] bool needs_poll(const Member& member) const;
  /// Returns false if the round at `now` would find nothing to do for the member at `index`.
  [[nodiscard]] bool needs_pass(TimePoint now, bool is_tick, std::size_t index) const;
  /// Continues the round with `member`. Returns false after an overrun.
  bool continue_round(Member& member);
  void flush_deferred_writes();
  void run_task_slice();
  void update_ticks(TimePoint start_time, bool is_tick);
  [[nodiscard]] Load finish_interval(TimePoint now);
  /// Charges the thread's further CPU time to `member`, which may be null.
  void switch_member(Member* member);

  std::vector<Member> members_;
  std::vector<pollfd> descriptors_;  ///< Of the members' pollers.
  std::vector<pollfd> sockets_;      ///< Of the members' endpoints, as polled at the latest tick.
  std::vector<DeferredWrite*> writes_;
  std::optional<io::ReceiveBatch> receive_batch_;  ///< Since the group first had several workers.
  endpoint::TickPolicy ticks_{io::read_host_time(), kMaxPromptInterval};
  Member* current_member_ = nullptr;
  Duration switch_cpu_time_{};  ///< Of the thread, when `current_member_` was set.
  TimePoint switch_time_;       ///< When `current_member_` was set.
  /// Up to this CPU time the thread works off the backlog of a stall, which is no overrun.
  Duration catch_up_cpu_time_{};
  std::optional<Duration> max_cpu_time_;  ///< The value at which the thread overruns.
  std::size_t round_count_ = 0;           ///< Since set_workers.
  TimePoint interval_start_;
  Duration busy_time_{};  ///< Since `interval_start_`.
};

}  // namespace mpdgram::daemon
