#include "daemon/services/supervisor.h"

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "daemon/services/snapshot_collector.h"
#include "daemon/services/worker_pool.h"
#include "daemon/status/metrics.h"
#include "daemon/status/metrics_server.h"
#include "daemon/status/status_json.h"
#include "daemon/status/status_socket.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds{500};
/// Scrapes are unauthenticated, so their rate must not determine the workers' load.
constexpr Duration kMaxMetricsAge = std::chrono::milliseconds{500};

/// Builds status reports for the threads of the status and metrics servers.
class Reporter {
 public:
  Reporter(const DaemonIdentity& identity, std::span<const std::unique_ptr<Worker>> workers,
           std::optional<GatewayDescription> gateway)
      : identity_(identity), snapshots_(workers), gateway_(std::move(gateway)) {}

  void set_file_state(FileErrors errors, std::optional<GatewayDescription> gateway) {
    const std::scoped_lock lock{mutex_};
    file_errors_ = std::move(errors);
    gateway_ = std::move(gateway);
  }

  [[nodiscard]] gateway::SharedPeerDirectory get_enrolled_peers() {
    const std::scoped_lock lock{mutex_};
    return gateway_->enrolled_peers;
  }

  void collect_snapshots() { snapshots_.collect_windows(Duration::zero()); }

  /// Asks each worker whose snapshot is older than `max_age` for a new one.
  [[nodiscard]] StatusReport get_report(Duration max_age) {
    const std::vector<SnapshotWindow> windows = snapshots_.collect_windows(max_age);
    const std::scoped_lock lock{mutex_};
    const TimePoint now = io::read_host_time();
    StatusReport report = build_status_report(now, identity_, windows, file_errors_, gateway_);
    report.uptime = now - start_time_;
    return report;
  }

 private:
  DaemonIdentity identity_;
  SnapshotCollector snapshots_;
  TimePoint start_time_ = io::read_host_time();
  std::mutex mutex_;
  FileErrors file_errors_;
  std::optional<GatewayDescription> gateway_;
};

std::string collect_metrics(Reporter& reporter,
                            const std::weak_ptr<const CloseHistory>& close_history) {
  StatusReport report = reporter.get_report(kMaxMetricsAge);
  if (const auto history = close_history.lock()) {
    report.close_times = history->get_close_times();
    report.recent_robots = history->list_recent_robots();
  }
  return format_metrics(report);
}

MetricsPages make_metrics_pages(const std::shared_ptr<Reporter>& reporter,
                                const SupervisorOptions& options) {
  MetricsPages pages;
  pages["/metrics"] = [reporter, close_history = options.close_history] {
    return collect_metrics(*reporter, close_history);
  };
  if (options.identity.role == DaemonRole::gateway) {
    pages["/metrics/enrolled"] = [reporter] {
      return format_enrollment_metrics(*reporter->get_enrolled_peers());
    };
  }
  return pages;
}

}  // namespace

Result<Supervisor> Supervisor::open(DaemonRole role, std::size_t worker_count) {
  // A closed standard error or a file size limit must fail the write, and not end the daemon.
  (void)std::signal(SIGPIPE, SIG_IGN);
  (void)std::signal(SIGXFSZ, SIG_IGN);
  io::raise_descriptor_limit();
  // An operator whose terminal has closed must not keep the lease.
  const auto exit_guard = ExitGuard::start(role == DaemonRole::operator_station);
  start_logging();
  auto poller = io::Poller::open();
  auto notifier = io::Notifier::open();
  if (auto result = check_all(exit_guard, poller, notifier); !result) {
    return tl::unexpected{result.error()};
  }
  Supervisor supervisor{**exit_guard, std::move(*poller), std::move(*notifier)};
  while (supervisor.workers_.size() < worker_count) {
    auto worker = Worker::open();
    if (!worker) {
      return tl::unexpected{worker.error()};
    }
    supervisor.workers_.push_back(std::move(*worker));
  }
  return supervisor;
}

Supervisor::~Supervisor() {
  for (const auto& worker : workers_) {
    worker->set_service(nullptr);
  }
}

Result<void> Supervisor::run_workers(const SupervisorOptions& options) {
  const auto reporter =
      std::make_shared<Reporter>(options.identity, workers_, options.describe_gateway());
  auto metrics_server =
      options.metrics_address
          ? open_metrics_server(*options.metrics_address, make_metrics_pages(reporter, options))
          : nullptr;
  auto status_server = open_status_server(options.state_directory, [reporter] {
    return format_status_json(reporter->get_report(Duration::zero()));
  });
  auto result = check_all(metrics_server, status_server).and_then([&] {
    return check_all(poller_.add_descriptor(exit_guard_.get_descriptor(), 0),
                     poller_.add_descriptor(exit_notifier_.get_descriptor(), 0));
  });
  if (!result) {
    return result;
  }
  std::atomic<std::size_t> running_count = workers_.size();
  const WorkerPool pool{workers_, [&] {
                          if (--running_count == 0) {
                            exit_notifier_.notify();
                          }
                        }};
  const auto& public_key = options.identity.public_key;
  log_message(LogLevel::info, "{} started{}", to_string(options.identity.role),
              public_key ? " with public key " + to_string(*public_key) : "");

  TimePoint maintenance_time = io::read_host_time();
  TimePoint snapshot_time = maintenance_time + SnapshotHistory::kBaselineInterval;
  for (int stop_count = 0; running_count > 0 && stop_count < 2;) {
    (void)poller_.wait_for_events(io::get_timeout(
        io::read_host_time(), options.maintain_files ? maintenance_time : snapshot_time));
    const ExitGuard::Requests requests = exit_guard_.take_requests();
    if (std::exchange(stop_count, requests.stop_count) == 0 && requests.stop_count > 0) {
      log_message(LogLevel::info, "shutting down; a second signal exits at once");
      std::ranges::for_each(workers_, &Worker::request_close);
    }
    const TimePoint now = io::read_host_time();
    if (options.maintain_files && (requests.has_reload || now >= maintenance_time)) {
      FileErrors errors = options.maintain_files(requests.has_reload);
      reporter->set_file_state(std::move(errors), options.describe_gateway());
      maintenance_time = now + kMaintenanceInterval;
    }
    if (now >= snapshot_time) {
      reporter->collect_snapshots();
      snapshot_time = io::read_host_time() + SnapshotHistory::kBaselineInterval;
    }
  }
  exit_guard_.handle_shutdown();
  // A request in progress needs the workers' threads.
  metrics_server->reset();
  status_server->reset();
  return {};
}

}  // namespace mpdgram::daemon
