#include "daemon/clients/rate_allocator.h"

#include <algorithm>
#include <cmath>

#include "base/duration_math.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kDemandLifetime = std::chrono::seconds{1};
/// The time constant of the average of other traffic.
constexpr Duration kAveragingTime = std::chrono::milliseconds{500};

}  // namespace

void RateAllocator::set_demand(TimePoint now, ClientId client, std::uint64_t max_rate) {
  std::erase_if(demands_, [&](const Demand& demand) {
    return demand.client == client || demand.expiry < now;
  });
  demands_.insert(std::ranges::lower_bound(demands_, max_rate, {}, &Demand::max_rate),
                  {client, max_rate, now + kDemandLifetime});
}

void RateAllocator::count_sent_bytes(ClientId client, std::uint64_t byte_count) {
  if (std::ranges::find(demands_, client, &Demand::client) != demands_.end()) {
    attributed_byte_count_ += byte_count;
  }
}

void RateAllocator::measure_other_traffic(TimePoint now, std::uint64_t total_byte_count) {
  if (now > sample_time_ + kDemandLifetime || total_byte_count < attributed_byte_count_) {
    other_rate_ = 0;  // The previous sample is too old, or the counter has restarted.
  } else {
    const auto bit_count = static_cast<double>(8 * (total_byte_count - attributed_byte_count_));
    other_rate_ = other_rate_ * std::exp(-divide_durations(now - sample_time_, kAveragingTime)) +
                  bit_count / to_seconds(kAveragingTime);
  }
  sample_time_ = now;
  attributed_byte_count_ = total_byte_count;
}

std::uint64_t RateAllocator::get_share(ClientId client, std::uint64_t connection_rate) const {
  std::uint64_t remaining_rate =
      connection_rate - std::min(connection_rate, static_cast<std::uint64_t>(other_rate_));
  for (std::size_t remaining_count = demands_.size(); const Demand& demand : demands_) {
    const std::uint64_t share = std::min(demand.max_rate, remaining_rate / remaining_count--);
    if (demand.client == client) {
      return share;
    }
    remaining_rate -= share;
  }
  return 0;
}

}  // namespace mpdgram::daemon
