#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "lab/history/record.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::application {

/// One batch that an application is to offer.
struct ScheduledOffer {
  Duration time{};  ///< From the start of traffic.
  std::uint32_t robot = 0;
  std::uint32_t flow = 0;
  std::uint32_t count = 0;
};

/// Each returns true if the processes with `role` are at that end of `flow`.
[[nodiscard]] bool is_sender(history::ProcessRole role, const scenario::Traffic& flow);
[[nodiscard]] bool is_receiver(history::ProcessRole role, const scenario::Traffic& flow);

/// The bursts and keyframes of one role, for a changing set of robots. A robot's times and
/// burst sizes depend only on the scenario, so they continue across restarts and gateways.
class OfferSchedule {
 public:
  OfferSchedule(const scenario::Scenario& scenario, history::ProcessRole role)
      : scenario_(scenario), role_(role) {}

  /// Adds the offers of `robot` that are due at `first_time` or later.
  void add_robot(std::uint32_t robot, Duration first_time);
  void remove_robot(std::uint32_t robot);

  /// Returns the time of the next offer, or Duration::max().
  [[nodiscard]] Duration get_next_time() const {
    return sources_.empty() ? Duration::max() : sources_.front().next_time;
  }
  /// Removes and returns the next offer, which must exist.
  [[nodiscard]] ScheduledOffer pop_offer();

 private:
  /// The periodic bursts, or the periodic keyframes, of one flow of one robot.
  struct Source {
    Duration next_time{};
    std::uint32_t robot = 0;
    std::uint16_t flow = 0;
    bool is_keyframe = false;
    Duration period{};
    friend auto operator<=>(const Source&, const Source&) = default;
  };

  void add_source(Source source, Duration first_time);
  void push_source(const Source& source);

  const scenario::Scenario& scenario_;
  history::ProcessRole role_;
  std::vector<Source> sources_;  ///< A min-heap.
};

}  // namespace mpdgram::application
