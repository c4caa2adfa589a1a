#pragma once

#include <cstdint>
#include <vector>

#include "base/duration_math.h"

namespace mpdgram::daemon {

/// Identifies a client on one worker.
using ClientId = std::uint64_t;

/// Divides one connection's send rate among the clients that adapt to it. The traffic of all other
/// applications is measured and subtracted first. Rates are in bits per second.
class RateAllocator {
 public:
  /// Renews the demand of `client`, which lasts for a second.
  void set_demand(TimePoint now, ClientId client, std::uint64_t max_rate);
  /// Counts an accepted send of `client`, whether or not it has a demand.
  void count_sent_bytes(ClientId client, std::uint64_t byte_count);
  /// `total_byte_count` is what all applications have sent on the connection so far.
  void measure_other_traffic(TimePoint now, std::uint64_t total_byte_count);

  /// Returns the max-min fair share of `client`, which has a demand.
  [[nodiscard]] std::uint64_t get_share(ClientId client, std::uint64_t connection_rate) const;

 private:
  static constexpr Duration kAveragingTime = std::chrono::milliseconds{500};

  struct Demand {
    ClientId client = 0;
    double rate = 0;
    TimePoint expiry;
    double weight = 1;
  };

  std::vector<Demand> demands_;  ///< Sorted by `rate`.
  double other_rate_ = 0;
  TimePoint sample_time_ = kDistantPast;
  /// The total at `sample_time_`, plus what the clients with a demand have sent since.
  std::uint64_t attributed_byte_count_ = 0;
};

}  // namespace mpdgram::daemon
