// A robot whose video encoder follows the send rate that mpdgram publishes. Each frame is one
// batch, so that it is sent whole or not at all.

#include <poll.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <vector>

#include <mpdgram/robot.h>

#include "unwrap_or_exit.h"

namespace {

using namespace std::chrono_literals;

constexpr int kFramesPerSecond = 25;
constexpr std::uint64_t kMinBitRate = 100'000;
constexpr std::uint64_t kMaxBitRate = 4'000'000;
constexpr std::array<std::byte, 1200> kBlankSlice{};

/// Stands in for a real encoder: returns the slices of one frame of a stream with `bit_rate`.
std::vector<mpdgram::Payload> encode_frame(std::uint64_t bit_rate) {
  std::vector<mpdgram::Payload> slices;
  for (std::size_t size = bit_rate / 8 / kFramesPerSecond; size > 0; size -= slices.back().size()) {
    slices.emplace_back(kBlankSlice.data(), std::min(size, kBlankSlice.size()));
  }
  return slices;
}

void send_frame(mpdgram::Robot& robot, mpdgram::TimePoint capture_time) {
  // The send rate covers all channels. This leaves a tenth of it for control and sensor data.
  const auto bit_rate =
      std::clamp(robot.get_send_rate().bits_per_second * 9 / 10, kMinBitRate, kMaxBitRate);
  const auto result = robot.send_batch(
      encode_frame(bit_rate),
      {.channel = 1, .priority = mpdgram::Priority::low, .capture_time = capture_time});
  // After a refusal, a real encoder must not use this frame as a reference.
  std::cout << bit_rate << " bit/s: " << (result ? "accepted" : to_string(result.error().reason))
            << '\n'
            << std::flush;
}

void drive_until(mpdgram::Robot& robot, mpdgram::TimePoint end_time) {
  for (auto now = robot.get_time(); now < end_time; now = robot.get_time()) {
    pollfd request{.fd = robot.get_descriptor(), .events = POLLIN, .revents = 0};
    poll(&request, 1, std::chrono::ceil<std::chrono::milliseconds>(end_time - now).count());
    robot.process();
    while (robot.receive() || robot.poll_event()) {
      // This example ignores commands and events, but every application must take them.
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 6) {
    std::cerr << "usage: adaptive_encoder KEY_FILE STATE_DIRECTORY GATEWAY_KEY HOST:PORT DEVICES\n";
    return 2;
  }
  mpdgram::RobotConfig config;
  config.private_key = unwrap_or_exit(mpdgram::load_private_key(argv[1]));
  config.state_directory = argv[2];
  config.gateways = {{unwrap_or_exit(mpdgram::parse_public_key(argv[3])), argv[4]}};
  config.paths = {{.name = "modem", .device = argv[5]}};  // With "wwan*", a path per modem.
  const auto robot = unwrap_or_exit(mpdgram::open_robot(config));

  while (true) {
    const auto capture_time = robot->get_time();
    send_frame(*robot, capture_time);
    drive_until(*robot, capture_time + 1000ms / kFramesPerSecond);
  }
}
