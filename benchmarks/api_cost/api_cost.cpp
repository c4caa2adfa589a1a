// The C++ baseline for api_cost.py. Prints the CPU time per datagram of one thread that sends
// bursts from a robot to a gateway over loopback, and drives both.

#include <array>
#include <ctime>
#include <vector>

#include <fmt/format.h>

#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram {
namespace {

constexpr int kBurstSize = 10;
constexpr int kMeasuredSeconds = 2;

/// Sends one burst, and returns the number of datagrams received.
int transfer_burst(Robot& robot, Gateway& gateway, Payload payload) {
  for (int index = 0; index < kBurstSize; ++index) {
    static_cast<void>(robot.send(payload));
  }
  int received_count = 0;
  for (Endpoint* endpoint : std::array<Endpoint*, 2>{&robot, &gateway}) {
    endpoint->process();
    while (endpoint->receive()) {
      ++received_count;
    }
    while (endpoint->poll_event()) {
    }
  }
  return received_count;
}

void print_costs(Robot& robot, Gateway& gateway) {
  for (const std::size_t size : {64, 1200, 30'000, 262'144}) {
    const std::vector<std::byte> payload(size);
    const std::clock_t start_time = std::clock();
    int received_count = 0;
    while (std::clock() - start_time < kMeasuredSeconds * CLOCKS_PER_SEC) {
      received_count += transfer_burst(robot, gateway, payload);
    }
    fmt::print("C++, {} bytes: {:.2f} us\n", size, 1e6 * kMeasuredSeconds / received_count);
  }
}

void run_benchmark(const std::filesystem::path& state_directory) {
  const PrivateKey robot_key = generate_private_key();
  const PrivateKey gateway_key = generate_private_key();
  const GatewayConfig gateway_config{
      .private_key = gateway_key,
      .state_directory = state_directory / "gateway",
      .listen = "127.0.0.1:0",
      .robots = {{"robot", derive_public_key(robot_key)}},
  };
  const auto gateway = open_gateway(gateway_config).value();
  const RobotConfig robot_config{
      .private_key = robot_key,
      .state_directory = state_directory / "robot",
      .gateways = {{derive_public_key(gateway_key), to_string(gateway->get_listen_address())}},
      .paths = {{.name = "lte-a"}, {.name = "lte-b"}},
  };
  print_costs(*open_robot(robot_config).value(), *gateway);
}

}  // namespace
}  // namespace mpdgram

int main() { mpdgram::run_benchmark(mpdgram::TemporaryDirectory{}.get_path()); }
