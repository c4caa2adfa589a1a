// Prints the CPU time per datagram through the C++ and the C API: one thread sends bursts from a
// robot to a gateway over loopback, and drives both. api_cost.py runs the same loop in Python.

#include <ctime>
#include <functional>
#include <vector>

#include <fmt/core.h>

#include "api/c/handle.h"
#include "base/temporary_directory.h"

namespace mpdgram {
namespace {

constexpr int kBurstSize = 10;
constexpr std::clock_t kMeasuredTickCount = 2 * CLOCKS_PER_SEC;

/// A C handle also holds the C++ endpoint, so both APIs drive the same connection.
struct Handles {
  std::unique_ptr<mpdgram_endpoint> robot;
  std::unique_ptr<mpdgram_endpoint> gateway;
};

Handles open_handles(const std::filesystem::path& state_directory) {
  const PrivateKey robot_key = generate_private_key();
  const PrivateKey gateway_key = generate_private_key();
  const GatewayConfig gateway_config{.private_key = gateway_key, .state_directory = state_directory / "gateway", .listen = "127.0.0.1:0", .robots = {{"robot", derive_public_key(robot_key)}}};
  auto gateway = api::c::make_handle(api::c::unwrap_result(open_gateway(gateway_config)));
  const RobotConfig robot_config{.private_key = robot_key, .state_directory = state_directory / "robot", .gateways = {{derive_public_key(gateway_key), gateway->listen_address}}, .paths = {{.name = "a"}, {.name = "b"}}};
  return {api::c::make_handle(api::c::unwrap_result(open_robot(robot_config))), std::move(gateway)};
}

// Each of the next two functions sends one burst, and returns the number of datagrams received.

int transfer_with_cpp_api(const Handles& handles, Payload payload) {
  for (int index = 0; index < kBurstSize; ++index) {
    static_cast<void>(handles.robot->robot->send(payload));
  }
  int received_count = 0;
  for (auto* endpoint : {handles.robot->endpoint.get(), handles.gateway->endpoint.get()}) {
    endpoint->process();
    while (endpoint->receive()) {
      ++received_count;
    }
    while (endpoint->poll_event()) {
    }
  }
  return received_count;
}

int transfer_with_c_api(const Handles& handles, Payload payload) {
  for (int index = 0; index < kBurstSize; ++index) {
    mpdgram_robot_send(handles.robot.get(), payload.data(), payload.size(), nullptr, nullptr);
  }
  int received_count = 0;
  mpdgram_datagram datagram = MPDGRAM_DATAGRAM_INIT;
  mpdgram_event event = MPDGRAM_EVENT_INIT;
  for (auto* endpoint : {handles.robot.get(), handles.gateway.get()}) {
    mpdgram_process(endpoint);
    while (mpdgram_receive(endpoint, &datagram) == MPDGRAM_OK) {
      ++received_count;
    }
    while (mpdgram_poll_event(endpoint, &event) == MPDGRAM_OK) {
    }
  }
  return received_count;
}

double measure_microseconds_per_datagram(const std::function<int()>& transfer_burst) {
  const std::clock_t start_time = std::clock();
  double received_count = 0;
  while (std::clock() - start_time < kMeasuredTickCount) {
    received_count += transfer_burst();
  }
  return 1e6 * kMeasuredTickCount / CLOCKS_PER_SEC / received_count;
}

void print_costs() {
  const TemporaryDirectory state_directory;
  const Handles handles = open_handles(state_directory.get_path());
  for (const std::size_t size : {64, 1200}) {
    const std::vector<std::byte> payload(size);
    for (const auto& [name, transfer] : {std::pair{"C++", &transfer_with_cpp_api}, std::pair{"C", &transfer_with_c_api}}) {
      const auto transfer_burst = std::bind_front(transfer, std::cref(handles), Payload{payload});
      fmt::print("{}, {} bytes: {:.2f} us\n", name, size, measure_microseconds_per_datagram(transfer_burst));
    }
  }
}

}  // namespace
}  // namespace mpdgram

int main() { mpdgram::print_costs(); }
