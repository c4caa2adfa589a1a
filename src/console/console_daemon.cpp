#include "console/console_daemon.h"

#include <algorithm>

#include "base/error.h"
#include "console/console_service.h"
#include "daemon/common/logging.h"
#include "daemon/config/peer_reloader.h"
#include "daemon/services/supervisor.h"
#include "runtime/io/background_thread.h"
#include "runtime/log/state_lock.h"
#include "runtime/paths/verified_addresses.h"

namespace mpdgram::console {
namespace {

std::vector<std::string> list_names(const std::vector<Peer>& robots) {
  std::vector<std::string> names(robots.size());
  std::ranges::transform(robots, names.begin(), &Peer::name);
  std::ranges::sort(names);
  return names;
}

/// Release 0.5.0 kept a gateway list in a directory of each worker, numbered from 0.
Result<std::shared_ptr<driver::GatewayStore>> open_gateway_store(const RobotConfig& config) {
  std::vector<std::filesystem::path> directories;
  std::error_code error;
  do {
    directories.push_back(config.state_directory / fmt::format("worker-{}", directories.size()));
  } while (exists(directories.back(), error));
  return driver::GatewayStore::open(config, /*is_operator=*/true, directories);
}

class ConsoleDaemon final : public PageRegistry {
 public:
  ConsoleDaemon(const ConsoleConfig& config, daemon::Supervisor supervisor,
                const driver::GatewayStore& gateways)
      : config_(config),
        issuers_(config.issuers),
        robots_(config.robots_path, {}, config.robots,
                [](const auto& /*robots*/) { return Result<void>{}; }),
        rules_(std::make_shared<AccessRules>(
            AccessRules{issuers_.make_verifier(), list_names(config.robots)})),
        slots_(config.station.endpoint.state_directory, config.max_page_count),
        supervisor_(std::move(supervisor)) {
    slots_.create_directories();
    while (services_.size() < config.worker_count) {
      add_service(gateways);
    }
  }

  Result<void> run_workers() {
    // One thread more, so that a TLS handshake need not delay a command.
    auto server = start_web_server(config_.server, config_.worker_count + 1,
                                   std::bind_front(open_page_connection, std::ref(*this)));
    if (!server) {
      return tl::unexpected{server.error()};
    }
    server_ = std::move(*server);
    daemon::log_message(daemon::LogLevel::info, "listening on {} for pages of {}",
                        to_string(config_.server.listen_address),
                        config_.server.site.origins.front());
    if (!server_->has_bbr()) {
      daemon::log_message(daemon::LogLevel::warning,
                          "cannot use TCP BBR, so a page's lossy link carries little video; run "
                          "`modprobe tcp_bbr`");
    }
    auto result = supervisor_.run_workers(
        {.identity = {daemon::DaemonRole::console, {}, config_.server.listen_address},
         .state_directory = config_.station.endpoint.state_directory,
         .metrics_address = config_.station.metrics_address,
         .maintain_files = [this](bool is_requested) { return maintain_files(is_requested); }});
    server_->stop_threads();
    return result;
  }

  [[nodiscard]] std::shared_ptr<const AccessRules> get_rules() override {
    const std::scoped_lock lock{mutex_};
    return rules_;
  }
  [[nodiscard]] PageSlots& get_slots() override { return slots_; }
  void start_page(AdmittedPage page) override {
    const std::size_t index = page.slot->index % services_.size();
    // The mailbox keeps a copy of the task, which must not keep the slot.
    supervisor_.get_worker(index).post_task(
        [service = services_[index], shared = std::make_shared<AdmittedPage>(std::move(page))] {
          service->add_page(std::exchange(*shared, {}));
        });
  }

 private:
  /// Applies to each message that a worker reads afterwards.
  void set_rules(std::vector<std::string> robot_names) {
    auto rules = std::make_shared<const AccessRules>(
        AccessRules{issuers_.make_verifier(), std::move(robot_names)});
    const std::scoped_lock lock{mutex_};
    rules_.swap(rules);
  }

  void add_service(const driver::GatewayStore& gateways) {
    daemon::Worker& worker = supervisor_.get_worker(services_.size());
    auto service = std::make_unique<ConsoleService>(
        PageContext{config_, gateways.make_replica(), addresses_, *this}, worker.get_poller());
    services_.push_back(service.get());
    worker.set_service(std::move(service));
  }

  daemon::FileErrors maintain_files(bool is_requested) {
    issuers_.poll_file(is_requested, [this] { set_rules(get_rules()->robot_names); });
    if (const auto robots = robots_.poll_peers(is_requested)) {
      set_rules(list_names(*robots));
    }
    if (is_requested) {
      const auto result = server_->reload_certificate();
      certificate_error_ = result ? "" : result.error().message;
      if (!result) {
        daemon::log_message(daemon::LogLevel::error, "{}", certificate_error_);
      }
    }
    return {.reload = daemon::join_errors(
                {issuers_.get_error(), certificate_error_, robots_.get_error()})};
  }

  const ConsoleConfig& config_;
  daemon::IssuerReloader issuers_;
  daemon::PeerReloader robots_;
  std::string certificate_error_;
  std::mutex mutex_;  ///< Guards `rules_`.
  std::shared_ptr<const AccessRules> rules_;
  std::shared_ptr<paths::VerifiedAddresses> addresses_ =
      std::make_shared<paths::VerifiedAddresses>(config_.station.endpoint.state_directory);
  PageSlots slots_;
  std::unique_ptr<WebServer> server_;
  daemon::Supervisor supervisor_;
  std::vector<ConsoleService*> services_;  ///< Owned by the supervisor's workers.
};

}  // namespace

Result<void> run_console(const ConsoleConfig& config) {
  const auto lock = log::lock_state_directory(config.station.endpoint.state_directory);
  auto supervisor = daemon::Supervisor::open(daemon::DaemonRole::console, config.worker_count);
  const auto gateways = open_gateway_store(config.station.endpoint);
  return check_all(lock, supervisor, gateways).and_then([&] {
    // A log applies the retention itself, but only while a page uses its slot.
    const std::jthread retention_thread = io::start_background_thread([&config] {
      daemon::delete_expired_segments(config.station.endpoint, kSlotDirectoryPrefix);
    });
    return ConsoleDaemon{config, std::move(*supervisor), **gateways}.run_workers();
  });
}

}  // namespace mpdgram::console
