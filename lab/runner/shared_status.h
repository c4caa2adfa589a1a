#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include <boost/interprocess/mapped_region.hpp>

#include "lab/history/record.h"
#include "lab/scenario/scenario.h"
#include "runtime/io/clock.h"

namespace mpdgram::runner {

/// Reads the true clock of this host.
[[nodiscard]] inline history::TrueTime read_true_time() {
  return io::read_host_time().time_since_epoch();
}

/// The longest time between two readings of the traffic start by a child process.
inline constexpr Duration kStatusPollInterval = std::chrono::milliseconds{50};

/// What one robot or gateway tells the supervisor. The checker never reads it.
struct alignas(64) EndpointStatus {
  std::atomic<bool> is_open;
  std::atomic<bool> is_connected;
  std::atomic<std::uint64_t> offered_count;
  std::atomic<std::uint64_t> delivered_count;
};

/// Memory that the supervisor shares with the processes that it forks afterwards.
class SharedStatus {
 public:
  explicit SharedStatus(const scenario::Scenario& scenario);

  [[nodiscard]] EndpointStatus& get_endpoint(history::ProcessRole role, std::uint32_t index) const {
    return endpoints_[role == history::ProcessRole::robot ? index : robot_count_ + index];
  }

  void set_traffic_start(history::TrueTime time) const { header_->traffic_start = time; }
  /// Returns kEndOfTime until the start is agreed.
  [[nodiscard]] history::TrueTime get_traffic_start() const { return header_->traffic_start; }
  /// Returns when the drain period ends, or kEndOfTime until the start is agreed.
  [[nodiscard]] history::TrueTime get_end_time() const;

  void set_emulator_ready() const { header_->is_emulator_ready = true; }
  [[nodiscard]] bool is_emulator_ready() const { return header_->is_emulator_ready; }

 private:
  struct alignas(EndpointStatus) Header {
    std::atomic<history::TrueTime> traffic_start = history::kEndOfTime;
    std::atomic<bool> is_emulator_ready;
  };

  std::uint32_t robot_count_;
  Duration run_duration_;
  boost::interprocess::mapped_region region_;
  Header* header_;
  std::span<EndpointStatus> endpoints_;
};

}  // namespace mpdgram::runner
