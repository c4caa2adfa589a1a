#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "daemon/services/exit_guard.h"
#include "daemon/services/worker.h"
#include "daemon/status/close_history.h"
#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

struct SupervisorOptions {
  DaemonIdentity identity;
  /// Gets the status socket. The process must hold the directory's lock.
  std::filesystem::path state_directory;
  std::optional<SocketAddress> metrics_address;
  /// If set, runs on the main thread about twice a second, and with `true` after SIGHUP. It
  /// must not write to a disk, whose stall would then delay revocations.
  std::function<FileErrors(bool is_reload_requested)> maintain_files;
  /// Runs on the main thread at the start, and after each `maintain_files`.
  std::function<std::optional<GatewayDescription>()> describe_gateway = [] { return std::nullopt; };
  std::weak_ptr<const CloseHistory> close_history;  ///< Only on a gateway.
};

template <typename Config>
[[nodiscard]] SupervisorOptions make_supervisor_options(DaemonRole role, const Config& config) {
  return {.identity = {role, derive_public_key(config.endpoint.private_key)},
          .state_directory = config.endpoint.state_directory,
          .metrics_address = config.metrics_address};
}

/// The main thread of a daemon. It starts the workers and the servers of the status and the
/// metrics, and maintains the files.
class Supervisor {
 public:
  /// Blocks the handled signals, so it must precede every other thread, such as an endpoint's.
  [[nodiscard]] static Result<Supervisor> open(DaemonRole role, std::size_t worker_count);
  Supervisor(Supervisor&&) = default;
  ~Supervisor();

  [[nodiscard]] Worker& get_worker(std::size_t index) { return *workers_[index]; }

  /// Runs the workers on a WorkerPool until all services are closed. The first SIGTERM or SIGINT
  /// closes the services, and a second one returns at once.
  [[nodiscard]] Result<void> run_workers(const SupervisorOptions& options);

 private:
  Supervisor(ExitGuard& exit_guard, io::Poller poller, io::Notifier exit_notifier)
      : exit_guard_(exit_guard),
        poller_(std::move(poller)),
        exit_notifier_(std::move(exit_notifier)) {}

  ExitGuard& exit_guard_;
  io::Poller poller_;
  io::Notifier exit_notifier_;  ///< Readable once the last service is closed.
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace mpdgram::daemon
