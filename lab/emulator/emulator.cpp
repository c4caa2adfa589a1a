#include "lab/emulator/emulator.h"

#include <algorithm>
#include <limits>
#include <thread>

#include <nlohmann/json.hpp>

#include "base/address_checks.h"
#include "base/error.h"
#include "lab/emulator/emulator_worker.h"

namespace mpdgram::emulator {
namespace {

constexpr double kMaxLateRatio = 0.01;
constexpr double kMaxSocketDropRatio = 0.001;

Result<void> validate_config(const EmulatorConfig& config) {
  constexpr std::size_t kPortCount = std::numeric_limits<std::uint16_t>::max() + 1;
  const RelayLayout& layout = config.layout;
  if (config.gateways.empty() || layout.worker_count == 0) {
    return make_error("an emulator needs at least one gateway and one worker");
  }
  for (const SocketAddress& gateway : config.gateways) {
    if (is_wildcard(gateway) || gateway.port == 0 ||
        std::ranges::count(config.gateways, gateway) > 1) {
      return make_error("the gateway address {} is a wildcard, has port 0 or is repeated",
                        to_string(gateway));
    }
    if (gateway.family != config.gateways[0].family ||
        io::is_loopback(gateway) != io::is_loopback(config.gateways[0])) {
      return make_error(
          "the gateways {} and {} must have one address family, and both or neither be on loopback",
          to_string(config.gateways[0]), to_string(gateway));
    }
  }
  const std::size_t path_count = config.network.paths.size();
  for (const auto& [first_port, port_count] :
       {std::pair{layout.listen.port, layout.worker_count * path_count * config.gateways.size()},
        std::pair{layout.first_robot_port, config.network.robot_count * path_count}}) {
    if (first_port != 0 && first_port + port_count > kPortCount) {
      return make_error("{} consecutive ports from {} exceed port 65535", port_count, first_port);
    }
  }
  return {};
}

class ThreadedEmulator final : public Emulator {
 public:
  explicit ThreadedEmulator(EmulatorConfig config)
      : config_(std::move(config)), model_(std::move(config_.network), io::read_host_time()) {}

  Result<void> start_workers() {
    for (std::size_t index = 0; index < config_.layout.worker_count; ++index) {
      auto worker = EmulatorWorker::open(config_, model_, index);
      if (!worker) {
        return tl::unexpected{worker.error()};
      }
      workers_.push_back(*std::move(worker));
    }
    for (const auto& worker : workers_) {
      threads_.emplace_back(
          [&worker](const std::stop_token& token) { worker->relay_packets(token); });
    }
    return {};
  }

  RelayedPath get_relayed_path(std::uint32_t robot, std::size_t path) const override {
    RelayedPath result = emulator::get_relayed_path(
        config_.layout, model_.get_config().paths.size(), config_.gateways.size(), robot, path);
    for (std::size_t gateway = 0; gateway < result.via.size(); ++gateway) {
      result.via[gateway] =
          to_string(workers_[robot % workers_.size()]->get_relay_address(path, gateway));
    }
    return result;
  }

  void start_traffic(TimePoint start_time) override { model_.get_period().set_start(start_time); }

  EmulatorResult stop() override {
    for (std::jthread& thread : threads_) {
      thread.request_stop();
    }
    threads_.clear();
    EmulatorResult total;
    for (const auto& worker : workers_) {
      const EmulatorResult part = worker->get_result();
      emulation::merge_statistics(total.network, part.network);
      merge_health(total.health, part.health);
    }
    model_.add_utilization(io::read_host_time(), total.network);
    return total;
  }

 private:
  EmulatorConfig config_;  ///< Its `network` has moved to `model_`.
  emulation::LinkModel model_;
  std::vector<std::unique_ptr<EmulatorWorker>> workers_;
  std::vector<std::jthread> threads_;
};

}  // namespace

void EmulatorHealth::add_packet(Duration lateness) {
  ++forwarded_packet_count;
  late_packet_count += lateness > kMaxLateness ? 1 : 0;
  max_lateness_ms = std::max(max_lateness_ms, to_milliseconds(lateness));
}

bool is_valid(const EmulatorHealth& health) {
  return health.late_packet_count <= kMaxLateRatio * health.forwarded_packet_count &&
         health.socket_drop_count <= kMaxSocketDropRatio * health.forwarded_packet_count;
}

void merge_health(EmulatorHealth& total, const EmulatorHealth& part) {
  total.forwarded_packet_count += part.forwarded_packet_count;
  total.late_packet_count += part.late_packet_count;
  total.socket_drop_count += part.socket_drop_count;
  total.max_lateness_ms = std::max(total.max_lateness_ms, part.max_lateness_ms);
}

void to_json(nlohmann::json& json, const EmulatorHealth& health) {
  json = {{"forwarded_packets", health.forwarded_packet_count},
          {"late_packets", health.late_packet_count},
          {"socket_drops", health.socket_drop_count},
          {"max_lateness_ms", health.max_lateness_ms}};
}

void from_json(const nlohmann::json& json, EmulatorHealth& health) {
  json.at("forwarded_packets").get_to(health.forwarded_packet_count);
  json.at("late_packets").get_to(health.late_packet_count);
  json.at("socket_drops").get_to(health.socket_drop_count);
  json.at("max_lateness_ms").get_to(health.max_lateness_ms);
}

Result<std::unique_ptr<Emulator>> start_emulator(EmulatorConfig config) {
  if (const auto validated = validate_config(config); !validated) {
    return tl::unexpected{validated.error()};
  }
  io::raise_descriptor_limit();
  auto emulator = std::make_unique<ThreadedEmulator>(std::move(config));
  if (const auto started = emulator->start_workers(); !started) {
    return tl::unexpected{started.error()};
  }
  return emulator;
}

}  // namespace mpdgram::emulator
