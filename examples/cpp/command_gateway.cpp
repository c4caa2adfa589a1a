// A gateway for one robot. It sends a drive command every 50 ms, and prints how many datagrams it
// has received and missed once per second.

#include <poll.h>

#include <iostream>
#include <string_view>

#include <mpdgram/gateway.h>

#include "unwrap_or_exit.h"

namespace {

using namespace std::chrono_literals;

constexpr mpdgram::PeerId kRobot{0};  // The index into GatewayConfig::robots.
constexpr std::string_view kCommand = "forward";
constexpr int kPollTimeoutMs = 10;

struct Totals {
  std::uint64_t received_count = 0;
  std::uint64_t missed_count = 0;
};

void drive_gateway(mpdgram::Gateway& gateway, Totals& totals) {
  pollfd request{.fd = gateway.get_descriptor(), .events = POLLIN, .revents = 0};
  poll(&request, 1, kPollTimeoutMs);
  gateway.process();
  while (gateway.receive()) {
    ++totals.received_count;
  }
  while (const auto event = gateway.poll_event()) {
    if (const auto* gap = std::get_if<mpdgram::Gap>(&event->detail)) {
      totals.missed_count += gap->count;
    } else if (const auto* reset = std::get_if<mpdgram::Reset>(&event->detail)) {
      std::cout << gateway.get_peer(event->peer)->name << " reset: " << to_string(reset->reason)
                << '\n';
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) {
    std::cerr << "usage: command_gateway KEY_FILE STATE_DIRECTORY ROBOT_KEY HOST:PORT\n";
    return 2;
  }
  mpdgram::GatewayConfig config;
  config.private_key = unwrap_or_exit(mpdgram::load_private_key(argv[1]));
  config.state_directory = argv[2];
  config.robots = {{"robot-1", unwrap_or_exit(mpdgram::parse_public_key(argv[3]))}};
  config.listen = argv[4];
  const auto gateway = unwrap_or_exit(mpdgram::open_gateway(config));
  std::cout << std::unitbuf << "listening on " << to_string(gateway->get_listen_address()) << '\n';

  Totals totals;
  auto command_time = gateway->get_time();
  auto report_time = command_time;
  while (true) {
    drive_gateway(*gateway, totals);
    const auto now = gateway->get_time();
    if (now >= command_time) {
      // A refused command needs no retry, because the next one replaces it.
      static_cast<void>(gateway->send(kRobot, std::as_bytes(std::span{kCommand}),
                                      {.priority = mpdgram::Priority::high}));
      command_time = now + 50ms;
    }
    if (now >= report_time) {
      std::cout << "received " << totals.received_count << ", missed " << totals.missed_count
                << '\n';
      report_time = now + 1s;
    }
  }
}
