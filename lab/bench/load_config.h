#pragma once

#include <cstddef>
#include <filesystem>
#include <vector>

#include "mpdgram/clock.h"
#include "mpdgram/policy.h"

namespace mpdgram::bench {

inline constexpr std::size_t kPathCount = 2;

/// Robots that send evenly spaced frames to one gateway process over loopback.
struct LoadConfig {
  std::size_t robot_count = 250;
  Profile profile = Profile::resilient;
  /// This many robots use the resilient profile, whatever `profile` is.
  std::size_t resilient_robot_count = 0;
  /// The gateway's workers, and the threads of its application.
  std::size_t worker_count = 1;
  /// If true, a gateway daemon chooses its own number of workers.
  bool has_default_workers = false;
  /// For the relay only: the operator daemons that observe all robots, beside one driver per robot.
  std::size_t observer_count = 0;
  /// If true, the daemons get SIGTERM after the measurement instead of SIGKILL, and time to exit.
  bool stops_daemons = false;
  /// The `mpdgram` program that runs the daemons.
  std::filesystem::path daemon_program = "/proc/self/exe";
  double datagrams_per_second = 200;  ///< Per robot.
  std::size_t payload_size = 1200;
  /// A robot sends the datagrams of a frame back to back.
  std::size_t datagrams_per_frame = 1;
  /// The one-way delay of each path, applied by an emulator process. Empty: no emulator.
  std::vector<Duration> path_delays;
  /// If true, every robot loses its first path halfway through the measurement.
  bool has_path_failure = false;
  /// For the bare transport only: the packets that it sends per datagram received.
  double feedback_ratio = 0;
  Duration warmup = std::chrono::seconds{2};
  Duration duration = std::chrono::seconds{5};

  [[nodiscard]] Profile get_profile(std::size_t robot_index) const {
    return robot_index < resilient_robot_count ? Profile::resilient : profile;
  }
};

}  // namespace mpdgram::bench
