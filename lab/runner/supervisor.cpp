#include "lab/runner/supervisor.h"

#include <csignal>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "base/error.h"
#include "lab/application/test_application.h"
#include "lab/runner/emulator_process.h"
#include "lab/runner/process_table.h"
#include "lab/runner/progress_display.h"
#include "lab/runner/start_barrier.h"
#include "runtime/io/event_sources.h"

namespace mpdgram::runner {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds{10};
/// A host that is killed loses at most this much of the record of its load.
constexpr Duration kLoadInterval = std::chrono::seconds{1};
/// How long the processes may take to commit their logs and exit.
constexpr Duration kExitTimeout = std::chrono::seconds{30};

constexpr std::array<std::string_view, 5> kPhaseNames{
    "starting", "starting the gateways", "starting the robots", "connecting", "running"};

/// A signalfd reports even an ignored signal, which would defeat nohup.
bool is_hangup_ignored() {
  struct sigaction action {};
  ::sigaction(SIGHUP, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

class Supervisor {
 public:
  Supervisor(const HostContext& host, std::span<const Attempt> earlier_attempts)
      : host_(host),
        earlier_attempts_(earlier_attempts),
        signals_(get_or_throw(io::SignalReader::open({SIGHUP, SIGINT, SIGPIPE, SIGTERM, SIGCHLD}))),
        poller_(get_or_throw(io::Poller::open())),
        barrier_(open_start_barrier(host.plan, poller_, [this](const ClockSample& sample) {
          unrecorded_samples_.push_back(sample);
        })) {
    get_or_throw(poller_.add_descriptor(signals_.get_descriptor(), 0));
  }

  /// A host that rejoins finds every phase complete, and starts all its processes at once.
  void start_run() {
    pass_phase(Phase::waiting_for_hosts, [] { return true; });
    start_attempt();
    const auto is_every_process_ready = [this] {
      const EndpointCounts counts = processes_->count_endpoints();
      return counts.open_count == counts.running_count &&
             (!emulator_ || host_.status.is_emulator_ready());
    };
    if (host_.plan.local_emulator && !host_.plan.options.has_daemons) {
      emulator_.emplace("emulator", process::SessionMode::separate,
                        [this] { run_emulator_process(host_); });
    }
    start_processes(history::ProcessRole::gateway);
    pass_phase(Phase::starting_gateways, is_every_process_ready);
    start_processes(history::ProcessRole::robot);
    pass_phase(Phase::starting_robots, is_every_process_ready);
    pass_phase(Phase::connecting,
               [this, timeout = read_true_time() + application::kConnectTimeout] {
                 const EndpointCounts counts = processes_->count_endpoints();
                 return counts.connected_robot_count == counts.running_robot_count ||
                        read_true_time() >= timeout;
               });
    host_.status.set_traffic_start(barrier_->get_state().traffic_start);
    host_.attempt.record_traffic_start(std::chrono::system_clock::now() - get_scenario_time());
  }

  void apply_faults() {
    while (read_true_time() < host_.status.get_end_time()) {
      const Duration scenario_time = get_scenario_time();
      if (processes_->get_next_action_time() <= scenario_time) {
        detect_host_pause({});
        processes_->apply_due_actions(scenario_time);
        activity_time_ = read_true_time();
      }
      const Duration wake_time =
          std::min(processes_->get_next_action_time(), scenario_time + kTickInterval);
      const Duration lateness = handle_events(wake_time - scenario_time);
      if (scenario_time >= Duration{} && scenario_time < host_.plan.scenario.duration) {
        measure_load(lateness);
      }
    }
  }

  void finish_run() {
    processes_->kill_paused_processes();
    const history::TrueTime timeout = read_true_time() + kExitTimeout;
    while ((processes_->count_endpoints().running_count > 0 || emulator_) &&
           read_true_time() < timeout) {
      handle_events(kTickInterval);
    }
    processes_->kill_hung_processes();
    host_.attempt.record_completion();
  }

 private:
  void start_attempt() {
    const std::uint64_t run_id = barrier_->get_state().run_id;
    if (!earlier_attempts_.empty() &&
        summarize_attempt(earlier_attempts_.front().read_entries()).run_id != run_id) {
      throw std::runtime_error{
          fmt::format("{} is from another run; remove it or choose another output directory",
                      get_working_directory(host_.plan.options).string())};
    }
    host_.attempt.record_start(run_id, host_.plan.get_local_placement());
    record_clock_samples();
    processes_.emplace(host_, earlier_attempts_);
  }

  void start_processes(history::ProcessRole role) {
    processes_->start_processes(role, get_scenario_time());
    activity_time_ = read_true_time();
  }

  /// Records a pause of the host if much more than `timeout` has passed since `activity_time_`. The
  /// checker would otherwise count that time against the processes, which could not run either.
  void detect_host_pause(Duration timeout) {
    const history::TrueTime now = read_true_time();
    const history::TrueTime begin = std::exchange(activity_time_, now);
    if (processes_ && now - begin - timeout > kMinHostPause) {
      processes_->record_host_pause(begin, now);
    }
  }

  /// Returns once `is_complete` has held on every host.
  void pass_phase(Phase phase, const std::function<bool()>& is_complete) {
    const history::TrueTime timeout =
        read_true_time() + host_.plan.options.start_timeout +
        (phase == Phase::connecting ? application::kConnectTimeout : Duration{});
    while (barrier_->get_state().phase <= phase) {
      if (read_true_time() >= timeout) {
        throw std::runtime_error{
            fmt::format("timeout while {}: {}", get_phase_name(), barrier_->describe_delay())};
      }
      if (is_complete()) {
        barrier_->complete_phase(phase);
      }
      handle_events(kTickInterval);
    }
  }

  /// Returns how long after `timeout` the wait ended, which is negative if an event ended it.
  Duration handle_events(Duration timeout) {
    const history::TrueTime wait_time = read_true_time();
    static_cast<void>(poller_.wait_for_events(timeout));
    const history::TrueTime now = read_true_time();
    const Duration lateness = now - wait_time - timeout;
    detect_host_pause(std::max(timeout, {}));
    barrier_->exchange_messages();
    while (const std::optional<int> signal_number = signals_.poll_signal()) {
      if (*signal_number == SIGCHLD) {
        handle_exits();
      } else if (*signal_number != SIGHUP || !is_hangup_ignored()) {
        throw Interruption{*signal_number};
      }
    }
    if (processes_) {
      record_clock_samples();
    }
    if (progress_.is_update_due(now)) {
      progress_.show_progress(now, describe_progress());
    }
    return lateness;
  }

  /// Once the traffic runs, a failed robot or gateway is a finding for the report.
  void handle_exits() {
    if (const auto wait_status = emulator_ ? emulator_->poll_exit() : std::nullopt) {
      if (*wait_status != 0) {
        throw std::runtime_error{"the emulator " + process::describe_exit(*wait_status)};
      }
      emulator_.reset();
    }
    const auto failure = processes_ ? processes_->collect_exits() : std::nullopt;
    if (failure && barrier_->get_state().phase != Phase::running) {
      throw std::runtime_error{*failure};
    }
  }

  void measure_load(Duration timer_lateness) {
    const history::TrueTime now = read_true_time();
    if (!load_meter_) {
      load_meter_.emplace(now - std::max(timer_lateness, {}));
    }
    load_meter_->add_timer_lateness(timer_lateness);
    if (now >= load_meter_->get_interval_start() + kLoadInterval ||
        get_scenario_time() >= host_.plan.scenario.duration) {
      host_.attempt.record_load(load_meter_->finish_interval(now));
    }
  }

  void record_clock_samples() {
    for (const ClockSample& sample : std::exchange(unrecorded_samples_, {})) {
      host_.attempt.record_clock_sample(sample);
    }
  }

  /// Is far in the past until the start of traffic is agreed.
  [[nodiscard]] Duration get_scenario_time() const {
    return read_true_time() - barrier_->get_state().traffic_start;
  }

  [[nodiscard]] std::string_view get_phase_name() const {
    return get_scenario_time() > host_.plan.scenario.duration
               ? "draining"
               : kPhaseNames[static_cast<std::size_t>(barrier_->get_state().phase)];
  }

  [[nodiscard]] std::string describe_progress() const {
    const bool is_running = barrier_->get_state().phase == Phase::running;
    if (!is_running && host_.plan.has_host_list()) {
      return fmt::format("{}: {}", get_phase_name(), barrier_->describe_delay());
    }
    if (!is_running || !processes_) {
      return std::string{get_phase_name()};
    }
    const EndpointCounts counts = processes_->count_endpoints();
    // A generator counts no datagrams.
    const std::string traffic = host_.plan.options.has_daemons
                                    ? std::string{}
                                    : fmt::format(", {} offered, {} delivered",
                                                  counts.offered_count, counts.delivered_count);
    return fmt::format("{} {:.0f}/{:.0f} s: {}/{} robots connected{}", get_phase_name(),
                       to_seconds(std::max(get_scenario_time(), {})),
                       to_seconds(host_.plan.scenario.duration + application::kDrainDuration),
                       counts.connected_robot_count, host_.plan.local_robots.size(), traffic);
  }

  const HostContext& host_;
  std::span<const Attempt> earlier_attempts_;
  io::SignalReader signals_;
  io::Poller poller_;
  std::vector<ClockSample> unrecorded_samples_;
  std::unique_ptr<StartBarrier> barrier_;
  ProgressDisplay progress_;
  /// The end of the latest wait or start of processes, which may take long without a pause.
  history::TrueTime activity_time_ = read_true_time();
  std::optional<HostLoadMeter> load_meter_;  ///< From the start of traffic.
  std::optional<process::ChildProcess> emulator_;
  std::optional<ProcessTable> processes_;  ///< From the start of the attempt.
};

}  // namespace

void supervise_host(const HostContext& host, std::span<const Attempt> earlier_attempts) {
  std::signal(SIGCHLD, SIG_DFL);  // If the parent ignored it, exit statuses would be discarded.
  Supervisor supervisor{host, earlier_attempts};
  supervisor.start_run();
  supervisor.apply_faults();
  supervisor.finish_run();
}

}  // namespace mpdgram::runner
