#pragma once

#include <poll.h>

#include <algorithm>
#include <functional>
#include <list>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/error.h"
#include "lab/process/port_reservation.h"
#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram::api {

/// An endpoint and what it has returned to the application.
struct Application {
  std::unique_ptr<Endpoint> endpoint;
  std::vector<std::string> payloads;
  std::vector<Event> events;

  [[nodiscard]] Robot& get_robot() const { return dynamic_cast<Robot&>(*endpoint); }
  [[nodiscard]] Gateway& get_gateway() const { return dynamic_cast<Gateway&>(*endpoint); }
  [[nodiscard]] bool has_event(const EventDetail& detail) const {
    return std::ranges::count(events, detail, &Event::detail) > 0;
  }

  void process_endpoint() {
    endpoint->process();
    while (const auto datagram = endpoint->receive()) {
      payloads.emplace_back(reinterpret_cast<const char*>(datagram->payload.data()),
                            datagram->payload.size());
    }
    while (auto event = endpoint->poll_event()) {
      events.push_back(std::move(*event));
    }
  }
};

/// Drives endpoints on loopback with poll(2) on their descriptors, as an application would.
class LoopbackFixture : public testing::Test {
 protected:
  /// Tolerates a busy test machine.
  static constexpr SendOptions kLongLifetime{.lifetime = kMaxLifetime};

  static Payload to_payload(std::string_view text) { return std::as_bytes(std::span{text}); }

  /// Authorizes a new robot with two paths. Call it before start_gateway.
  RobotConfig& add_robot() {
    const std::string name = "robot-" + std::to_string(robot_configs.size());
    const PrivateKey key = generate_private_key();
    gateway_config.robots.push_back({name, derive_public_key(key)});
    return robot_configs.emplace_back(RobotConfig{.private_key = key,
                                                  .state_directory = directory.get_path() / name,
                                                  .paths = {{.name = "a"}, {.name = "b"}}});
  }

  /// Returns the last worker.
  Application& start_gateway(std::size_t worker_count = 1) {
    auto workers = get_or_throw(open_gateway_workers(gateway_config, worker_count));
    gateway_config.listen = to_string(workers.front()->get_listen_address());
    for (RobotConfig& config : robot_configs) {
      config.gateways = {{derive_public_key(gateway_config.private_key), gateway_config.listen}};
    }
    for (auto& worker : workers) {
      applications.push_back({std::move(worker)});
    }
    return applications.back();
  }

  Application& connect_robot(const RobotConfig& config) {
    Application& robot = applications.emplace_back(Application{get_or_throw(open_robot(config))});
    EXPECT_TRUE(run_until([&] { return robot.has_event(Connected{}); }));
    return robot;
  }

  /// Returns false if `condition` does not hold within 20 s.
  bool run_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{20};
    while (!condition()) {
      if (std::chrono::steady_clock::now() > deadline) {
        return false;
      }
      process_readable_endpoints();
    }
    return true;
  }

  /// Waits for up to 10 ms, and returns how many endpoints were readable.
  int process_readable_endpoints() {
    std::vector<pollfd> requests;
    requests.reserve(applications.size());
    for (const Application& application : applications) {
      requests.push_back(
          {application.endpoint ? application.endpoint->get_descriptor() : -1, POLLIN});
    }
    const int readable_count = poll(requests.data(), requests.size(), 10);
    auto request = requests.begin();
    for (Application& application : applications) {
      if ((request++)->revents != 0) {
        application.process_endpoint();
      }
    }
    return readable_count;
  }

  TemporaryDirectory directory;
  process::PortReservation gateway_port;
  GatewayConfig gateway_config{.private_key = generate_private_key(),
                               .state_directory = directory.get_path() / "gateway",
                               .listen = to_string(gateway_port.get_address())};
  std::list<RobotConfig> robot_configs;
  std::list<Application> applications;
};

}  // namespace mpdgram::api
