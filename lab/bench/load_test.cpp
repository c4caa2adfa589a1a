#include "lab/bench/load_test.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <list>

#include "base/duration_math.h"
#include "runtime/io/poller.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram::bench {
namespace {

/// About half of what one core can drive with the resilient profile.
constexpr std::size_t kRobotsPerGenerator = 125;
/// Real robots have a disk each. Their logs go to memory so that they do not load the gateway's.
constexpr const char* kRobotStateParent = "/dev/shm";
constexpr Duration kExitTimeout = std::chrono::seconds{30};

MeasurementWindow make_window(TimePoint start_time, const LoadConfig& config) {
  return {start_time + config.warmup, start_time + config.warmup + config.duration};
}

/// Makes the first SIGINT or SIGTERM fail the current wait, so that the destructors remove the
/// processes and directories.
void interrupt_waits_on_signal() {
  struct sigaction action {};
  action.sa_handler = [](int /*signal_number*/) {};
  action.sa_flags = SA_RESETHAND;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

class LoadTest {
 public:
  LoadTest(TransportFactory factory, const LoadConfig& config)
      : transport_(factory(config)), result_{.config = config} {}

  void start_gateway() {
    gateway_.emplace("bench-gateway", [this](process::MessageChannel& parent) {
      run_gateway(parent, *transport_, result_.config, gateway_directory_.get_path());
    });
    const nlohmann::json ready = gateway_->get_channel().receive_message();
    ready.at("daemon_ids").get_to(gateway_daemon_ids_);
    ready.at("operator_ids").get_to(operator_ids_);
    gateway_ids_ = gateway_daemon_ids_;
    gateway_ids_.push_back(gateway_->get_id());
    result_.idle_gateway_bytes = process::read_resource_usage(gateway_ids_).anonymous_bytes;

    const auto address = get_or_throw(parse_socket_address(ready.at("address").get<std::string>()));
    for (std::size_t index = 0; index < result_.config.robot_count; ++index) {
      robots_.push_back({.robot_index = index,
                         .gateway_address = address,
                         .paths = {{.name = "a"}, {.name = "b"}},
                         .state_directory = robot_directory_.get_path() / std::to_string(index)});
    }
  }

  void start_emulator() {
    emulator_.emplace("bench-emulator", [this](process::MessageChannel& parent) {
      run_emulator(parent, result_.config, robots_.front().gateway_address);
    });
    const nlohmann::json ready = emulator_->get_channel().receive_message();
    for (SenderConfig& robot : robots_) {
      for (std::size_t path = 0; path < kPathCount; ++path) {
        const nlohmann::json& relayed = ready.at(robot.robot_index).at(path);
        relayed.at("bind").get_to(robot.paths[path].bind);
        relayed.at("via").get_to(robot.paths[path].via);
      }
    }
  }

  void start_generators() {
    for (std::span<const SenderConfig> remaining = robots_; !remaining.empty();) {
      const auto share = remaining.first(std::min(remaining.size(), kRobotsPerGenerator));
      remaining = remaining.subspan(share.size());
      generators_.emplace_back("bench-robots", [&](process::MessageChannel& parent) {
        run_generator(parent, *transport_, result_.config, share);
      });
    }
    for (process::ForkedProcess& generator : generators_) {
      const nlohmann::json ready = generator.get_channel().receive_message();
      for (const nlohmann::json& process_id : ready.at("daemon_ids")) {
        robot_daemon_ids_.push_back(process_id);
      }
      generator_ids_.push_back(generator.get_id());
    }
  }

  LoadResult measure_traffic() {
    const TimePoint start_time = io::read_host_time();
    gateway_->get_channel().send_message(start_time.time_since_epoch().count());
    for (process::ForkedProcess& generator : generators_) {
      generator.get_channel().send_message(start_time.time_since_epoch().count());
    }
    const MeasurementWindow window = make_window(start_time, result_.config);
    sample_usage(window.begin);
    sample_usage(window.end);
    result_.gateway = gateway_->get_channel().receive_message();
    for (process::ForkedProcess& generator : generators_) {
      result_.offered_count += generator.get_channel().receive_message().get<std::uint64_t>();
    }
    return result_;
  }

  /// The gateway is last, because it would wait for its peers to leave.
  void stop_daemons() const {
    for (const auto* process_ids : {&operator_ids_, &robot_daemon_ids_, &gateway_daemon_ids_}) {
      for (const pid_t process_id : *process_ids) {
        const io::FileDescriptor process = get_or_throw(io::adopt_descriptor(
            static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)), "cannot open a pidfd"));
        if (kill(process_id, SIGTERM) != 0 ||
            !io::wait_until_readable(process.get(), kExitTimeout)) {
          throw std::runtime_error{"a daemon of the benchmark did not exit within 30 s of SIGTERM"};
        }
      }
    }
  }

 private:
  /// Waits until `time`. The second call leaves the CPU time since the first in the result.
  void sample_usage(TimePoint time) {
    const timespec timeout = io::to_timespec(io::get_timeout(io::read_host_time(), time));
    if (nanosleep(&timeout, nullptr) != 0) {
      throw std::runtime_error{"the benchmark was interrupted"};
    }
    const auto update = [](process::ResourceUsage& usage, const std::vector<pid_t>& process_ids) {
      const Duration previous_cpu_time = usage.cpu_time;
      usage = process::read_resource_usage(process_ids);
      usage.cpu_time -= previous_cpu_time;
    };
    update(result_.gateway_usage, gateway_ids_);
    update(result_.gateway_daemon_usage, gateway_daemon_ids_);
    update(result_.robot_daemon_usage, robot_daemon_ids_);
    update(result_.operator_usage, operator_ids_);
    update(result_.generator_usage, generator_ids_);
  }

  TemporaryDirectory gateway_directory_;
  TemporaryDirectory robot_directory_{kRobotStateParent};
  std::unique_ptr<Transport> transport_;
  std::vector<SenderConfig> robots_;
  std::optional<process::ForkedProcess> gateway_;
  std::optional<process::ForkedProcess> emulator_;
  std::list<process::ForkedProcess> generators_;
  std::vector<pid_t> gateway_ids_;
  std::vector<pid_t> gateway_daemon_ids_;
  std::vector<pid_t> operator_ids_;
  std::vector<pid_t> generator_ids_;
  std::vector<pid_t> robot_daemon_ids_;
  LoadResult result_;
};

}  // namespace

MeasurementWindow receive_window(process::MessageChannel& parent, const LoadConfig& config) {
  return make_window(TimePoint{Duration{parent.receive_message().get<Duration::rep>()}}, config);
}

double LoadResult::get_on_time_ratio() const {
  return static_cast<double>(gateway.on_time_count) / offered_count / (1 + config.observer_count);
}

double LoadResult::get_core_count(const process::ResourceUsage& usage) const {
  return divide_durations(usage.cpu_time, config.duration);
}

double LoadResult::get_feedback_ratio() const {
  return gateway.packets_sent_per_second / (config.robot_count * config.datagrams_per_second);
}

LoadResult run_load_test(TransportFactory factory, const LoadConfig& config) {
  io::raise_descriptor_limit();
  interrupt_waits_on_signal();
  LoadTest test{factory, config};
  test.start_gateway();
  if (!config.path_delays.empty()) {
    test.start_emulator();
  }
  test.start_generators();
  const LoadResult result = test.measure_traffic();
  if (config.stops_daemons) {
    test.stop_daemons();
  }
  return result;
}

}  // namespace mpdgram::bench
