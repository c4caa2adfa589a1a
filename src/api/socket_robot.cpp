#include <sys/auxv.h>

#include "api/adapter.h"
#include "api/config_validation.h"
#include "api/socket_endpoints.h"
#include "runtime/driver/gateway_store.h"
#include "runtime/driver/openssl_check.h"
#include "runtime/driver/path_binder.h"
#include "runtime/driver/socket_driver.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/io/background_thread.h"
#include "runtime/log/diagnostics.h"
#include "runtime/log/epoch_store.h"
#include "runtime/paths/path_monitor.h"

namespace mpdgram {
namespace api {
namespace {

constexpr Duration kSelectorRetryInterval = std::chrono::seconds{2};

/// Adds the changing paths and the stored epoch of a robot or an operator to the
/// driver::SocketDriver.
class RobotDriver final : public driver::SocketDriver {
 public:
  RobotDriver(std::unique_ptr<RandomSource> random, robot::InitiatorCore& core,
              std::unique_ptr<endpoint::EndpointCore> core_owner, driver::DriverResources resources,
              const driver::DriverOptions& options, std::optional<log::EpochStore> epoch_store,
              std::shared_ptr<driver::GatewayStore> gateway_store,
              std::optional<StationEmbedding> embedding, bool is_operator)
      : driver::SocketDriver(std::move(random), std::move(core_owner), std::move(resources),
                             options),
        core_(core),
        epoch_store_(std::move(epoch_store)),
        gateway_store_(std::move(gateway_store)),
        embedding_(std::move(embedding)),
        registry_(core),
        binder_(core, get_sockets(), registry_, options.dscp, is_operator) {}

  [[nodiscard]] paths::PathRegistry& get_registry() { return registry_; }

  [[nodiscard]] Result<void> start_paths(std::vector<paths::PathSelector> selectors,
                                         const std::filesystem::path& state_directory) {
    configured_selectors_ = std::move(selectors);
    state_directory_ = state_directory;
    static_cast<void>(collect_new_gateways());
    return apply_selectors();
  }

  void prepare_send(TimePoint now) override { binder_.report_socket_queues(now); }

  [[nodiscard]] std::string describe_network_fault() const override {
    return binder_.describe_fault(get_time());
  }

  void complete_statistics(Statistics& statistics) const override {
    driver::SocketDriver::complete_statistics(statistics);
    if (statistics.state_error.empty() && epoch_store_ && epoch_store_->get_error()) {
      statistics.state_error = epoch_store_->get_error()->message;
    }
    if (statistics.state_error.empty()) {
      statistics.state_error = gateway_store_->get_error();
    }
  }

 private:
  /// Returns true if the core has gained a gateway, whose addresses the paths must now find.
  [[nodiscard]] bool collect_new_gateways() {
    const std::size_t previous_count = gateways_.size();
    while (const Peer* gateway = core_.get_peer(static_cast<PeerId>(gateways_.size()))) {
      gateways_.push_back({gateway->public_key, gateway->name});
    }
    return gateways_.size() > previous_count;
  }

  /// Passes the destinations of all known gateways to the paths. Working subflows are not affected.
  [[nodiscard]] Result<void> apply_selectors() {
    auto selectors = paths::extend_selectors(configured_selectors_, gateways_);
    if (monitor_) {
      monitor_->set_selectors(std::move(selectors));
      return {};
    }
    if (const auto paths = paths::find_static_paths(selectors)) {
      return binder_.update_paths(get_time(), *paths);
    }
    return paths::PathMonitor::start(std::move(selectors), state_directory_,
                                     embedding_ ? embedding_->addresses : nullptr)
        .and_then([this](std::shared_ptr<paths::PathMonitor> monitor) {
          return add_extra_descriptor(monitor->get_descriptor()).map([&] {
            monitor_ = std::move(monitor);
            if (embedding_) {
              embedding_->blocking_objects->push_back(monitor_);
            }
          });
        })
        .and_then([this] { return apply_monitored_paths(get_time()); });
  }

  Result<void> apply_monitored_paths(TimePoint now) {
    const auto paths = monitor_->poll_paths();
    return paths ? binder_.update_paths(now, *paths) : Result<void>{};
  }

  void process_extra_inputs(TimePoint now, bool is_readable) override {
    prepare_send(now);
    gateway_store_->save_changes();
    if (collect_new_gateways() || now >= selector_retry_time_) {
      const auto result = apply_selectors();
      if (!result && selector_retry_time_ == kNever) {
        log::report_diagnostic(log::Severity::warning, result.error().message);
      }
      selector_retry_time_ = result ? kNever : now + kSelectorRetryInterval;
    }
    if (is_readable) {
      // Statistics show a path without a socket as down, and the monitor's next result retries it.
      (void)apply_monitored_paths(now);
    }
    if (auto reports = binder_.check_reachability(now); reports && monitor_) {
      monitor_->set_reports(std::move(*reports));
    }
    if (epoch_store_) {
      epoch_store_->update_latest_epoch(core_.get_latest_epoch());
      core_.set_epoch_limit(epoch_store_->get_epoch_limit());
    }
  }

  robot::InitiatorCore& core_;
  std::optional<log::EpochStore> epoch_store_;  ///< Empty for a key that ends with the endpoint.
  std::shared_ptr<driver::GatewayStore> gateway_store_;
  std::optional<StationEmbedding> embedding_;
  std::vector<GatewayAddress> gateways_;  ///< Indexed by PeerId.
  std::vector<paths::PathSelector> configured_selectors_;
  TimePoint selector_retry_time_ = kNever;
  std::filesystem::path state_directory_;
  paths::PathRegistry registry_;
  driver::PathBinder binder_;
  std::shared_ptr<paths::PathMonitor> monitor_;
};

/// A robot rarely has more packets at once, and small batches keep its memory low.
constexpr std::size_t kBatchCapacity = 8;

bool has_aes_instructions() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul");
#elif defined(__aarch64__)
  return (getauxval(AT_HWCAP) & HWCAP_PMULL) != 0;  // PMULL implies AES.
#else
  return false;
#endif
}

robot::RobotCoreConfig make_core_config(const RobotConfig& config,
                                        const std::optional<log::EpochStore>& epoch_store,
                                        const driver::GatewayStore& gateway_store) {
  robot::RobotCoreConfig core_config{
      .private_key = config.private_key,
      .first_epoch = epoch_store ? epoch_store->get_first_epoch()
                                 : log::to_epoch(std::chrono::system_clock::now()),
      .accepts_clock_epoch = !epoch_store || epoch_store->accepts_clock_epoch(),
      .policy = config.policy,
      .has_aes_instructions = has_aes_instructions(),
      .membership = gateway_store.get_membership(),
      .instance = log::generate_identifier()};
  for (const GatewayAddress& gateway : config.gateways) {
    core_config.gateways.push_back({gateway.address, gateway.public_key});
  }
  return core_config;
}

/// Returns the result of `make_adapter` for the core of `make_core` and its running driver.
/// `operator_run` is null for a robot.
template <typename Interface>
Result<std::unique_ptr<Interface>> open_initiator(const RobotConfig& config, const io::Clock& clock,
                                                  const std::shared_ptr<log::Run>& operator_run,
                                                  const std::optional<StationEmbedding>& embedding,
                                                  const auto& make_core, const auto& make_adapter) {
  if (const auto valid =
          check_all(driver::check_openssl_algorithms(), validate_endpoint_config(config));
      !valid) {
    return tl::unexpected{valid.error()};
  }
  auto selectors = paths::make_path_selectors(config);
  if (!selectors) {
    return tl::unexpected{selectors.error()};
  }
  const auto disk_access = operator_run ? log::DiskAccess::deferred : log::DiskAccess::blocking;
  auto resources =
      driver::open_shared_files(config.state_directory, config.capture_file,
                                {&config.private_key, 1}, operator_run)
          .and_then([&](const driver::SharedFiles& files) {
            return driver::open_driver_resources(files, {.state_directory = config.state_directory,
                                                         .role = log::Role::robot,
                                                         .retention = config.log_retention,
                                                         .disk_access = disk_access});
          });
  if (!resources) {
    return tl::unexpected{resources.error()};
  }
  std::optional<log::EpochStore> epoch_store;
  std::shared_ptr<driver::GatewayStore> gateway_store;
  if (embedding) {
    gateway_store = embedding->gateways;
    embedding->blocking_objects->push_back(operator_run);
    embedding->blocking_objects->push_back(resources->log_writer);
  } else {
    auto store = driver::GatewayStore::open(config, operator_run != nullptr);
    if (!store) {
      return tl::unexpected{store.error()};
    }
    gateway_store = std::move(*store);
    epoch_store.emplace(config.state_directory, std::chrono::system_clock::now(), disk_access);
  }
  auto random = std::make_unique<driver::SystemRandomSource>();
  auto core_owner =
      make_core(clock.get_time(), make_core_config(config, epoch_store, *gateway_store), *random);
  if (!core_owner) {
    return tl::unexpected{core_owner.error()};
  }
  auto& core = **core_owner;
  const driver::DriverOptions options{
      clock, kBatchCapacity, config.policy.stated_clock_error.has_value(), config.policy.dscp};
  auto driver = std::make_unique<RobotDriver>(
      std::move(random), core, std::move(*core_owner), std::move(*resources), options,
      std::move(epoch_store), std::move(gateway_store), embedding, operator_run != nullptr);
  return driver->start_paths(std::move(*selectors), config.state_directory).map([&] {
    driver->process();
    return make_adapter(core, std::move(driver));
  });
}

}  // namespace

Result<std::unique_ptr<InternalRobot>> open_socket_robot(const RobotConfig& config,
                                                         const io::Clock& clock) {
  return open_initiator<InternalRobot>(
      config, clock, nullptr, std::nullopt, robot::make_robot_core,
      [](robot::RobotCore& core, std::unique_ptr<RobotDriver> driver) {
        paths::PathRegistry& registry = driver->get_registry();
        return make_robot_adapter(core, registry, std::move(driver));
      });
}

Result<std::unique_ptr<InternalStation>> open_socket_station(
    const RobotConfig& config, const io::Clock& clock,
    const std::optional<StationEmbedding>& embedding, Payload credential) {
  const auto make_core = [credential](TimePoint now, robot::RobotCoreConfig core_config,
                                      RandomSource& random) {
    core_config.credential.assign(credential.begin(), credential.end());
    return station::make_station_core(now, std::move(core_config), random);
  };
  const auto run = std::make_shared<log::Run>(config.state_directory,
                                              std::vector{derive_public_key(config.private_key)},
                                              /*is_operator=*/true);
  return open_initiator<InternalStation>(config, clock, run, embedding, make_core,
                                         make_station_adapter);
}

}  // namespace api

Result<std::unique_ptr<Robot>> open_robot(const RobotConfig& config) {
  return io::catch_exhaustion(
      [&] { return api::open_socket_robot(api::resolve_state_directory(config), io::Clock{}); });
}

}  // namespace mpdgram
