#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/duration_math.h"
#include "base/prefetch.h"
#include "core/connection/transfer.h"

namespace mpdgram::endpoint {

/// Measures a gateway's session in intervals: its datagrams per second, and how many are lost.
class TrafficMeter {
 public:
  struct Counts {
    double total = 0;
    double lost = 0;
  };
  struct Direction {
    Counts latest;  ///< Of the latest interval.
    Counts recent;  ///< Sums that decay.
  };

  /// Counts a datagram that has left the receive buffer in time.
  void count_arrival() { ++arrival_count_; }
  void prefetch_state() const { prefetch_object(arrival_count_); }

  /// Ends an interval of `length`. Each Direction::recent is first multiplied by its `loss_decays`.
  /// Unless `measures_loss`, the interval counts only for the rate.
  void finish_interval(Duration length, const connection::Transfer& transfer,
                       const std::array<double, 2>& loss_decays, bool measures_loss) {
    const auto incoming_count = static_cast<double>(transfer.get_next_receive_sequence());
    // Unknown outcomes would also count the faults of the robot's application and disk.
    const std::array<Counts, 2> totals{
        {{incoming_count, incoming_count - static_cast<double>(arrival_count_)},
         {static_cast<double>(transfer.get_counters().sent),
          static_cast<double>(transfer.get_lost_count())}}};
    const double rate_decay = std::exp(-divide_durations(length, kRateTimeConstant));
    recent_seconds_ = rate_decay * recent_seconds_ + to_seconds(length);
    recent_count_ *= rate_decay;
    for (std::size_t index = 0; index < totals.size(); ++index) {
      const Counts previous = std::exchange(totals_.at(index), totals.at(index));
      const double count = totals.at(index).total - previous.total;
      const double lost_count = std::clamp(totals.at(index).lost - previous.lost, 0.0,
                                           std::max(kMaxLossRatio * count, kMaxSparseLostCount));
      recent_count_ += count;
      auto& [latest, recent] = directions_.at(index);
      latest = measures_loss ? Counts{count, lost_count} : Counts{};
      const double loss_decay = loss_decays.at(index);
      recent = {loss_decay * recent.total + latest.total, loss_decay * recent.lost + latest.lost};
    }
  }

  /// Sets how many operators also receive or send this robot's datagrams.
  void set_subscriber_count(std::size_t count) { subscriber_count_ = count; }
  /// Returns the datagrams per second in both directions together, on the subscribers' legs too.
  [[nodiscard]] double get_rate() const {
    return recent_seconds_ > 0
               ? static_cast<double>(1 + subscriber_count_) * recent_count_ / recent_seconds_
               : 0;
  }
  /// Returns the uplink, and then the downlink.
  [[nodiscard]] const std::array<Direction, 2>& get_directions() const { return directions_; }

 private:
  /// Several key frame intervals.
  static constexpr Duration kRateTimeConstant = std::chrono::seconds{4};
  /// An interval counts with at most the greater of these lost, so that an outage weighs little.
  static constexpr double kMaxLossRatio = 0.1;
  static constexpr double kMaxSparseLostCount = 2;

  std::uint64_t arrival_count_ = 0;
  std::array<Counts, 2> totals_;  ///< Since the connection began.
  std::array<Direction, 2> directions_;
  double recent_count_ = 0;
  double recent_seconds_ = 0;
  std::size_t subscriber_count_ = 0;
};

}  // namespace mpdgram::endpoint
