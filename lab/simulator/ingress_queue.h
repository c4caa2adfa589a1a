#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/duration_math.h"
#include "lab/emulation/virtual_network.h"

namespace mpdgram::simulator {

/// A limit on the packet rate in front of a host, such as that of a virtual network interface. The
/// host's timestamps and socket counters do not show its delay or its drops.
class IngressQueue {
 public:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds{300};

  /// Takes the `arrivals` of a window, and replaces them by the packets that leave before
  /// `window_end`. Those are valid until the next call.
  void delay_arrivals(std::vector<emulation::Packet*>& arrivals, double packets_per_second,
                      TimePoint window_end) {
    for (; released_count_ > 0; --released_count_) {
      packets_.pop_front();
    }
    if (packets_.empty() && packets_per_second == emulation::kUnlimitedRate) {
      return;
    }
    for (const emulation::Packet* packet : arrivals) {
      if (idle_time_ <= packet->time + kMaxDelay) {
        idle_time_ = std::max(idle_time_, packet->time) + from_seconds(1 / packets_per_second);
        packets_.emplace_back(*packet).time = idle_time_;
      }
    }
    arrivals.clear();
    for (; released_count_ < packets_.size() && packets_[released_count_].time < window_end;
         ++released_count_) {
      arrivals.push_back(&packets_[released_count_]);
    }
  }

 private:
  std::deque<emulation::Packet> packets_;
  std::size_t released_count_ = 0;  ///< At the front of `packets_`.
  TimePoint idle_time_;
};

}  // namespace mpdgram::simulator
