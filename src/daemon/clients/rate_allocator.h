#pragma once

#include <cstdint>
#include <vector>

#include "daemon/clients/send_registry.h"

namespace mpdgram::daemon {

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
  struct Demand {
    ClientId client = 0;
    std::uint64_t max_rate = 0;
    TimePoint expiry;
  };

  std::vector<Demand> demands_;  ///< Sorted by `max_rate`.
  double other_rate_ = 0;
  TimePoint sample_time_ = TimePoint::min();
  /// The total at `sample_time_`, plus what the clients with a demand have sent since.
  std::uint64_t attributed_byte_count_ = 0;
};

}  // namespace mpdgram::daemon
