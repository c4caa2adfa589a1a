#include "daemon/clients/rate_allocator.h"

#include <algorithm>
#include <cmath>

#include "base/max_min_share.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kDemandLifetime = std::chrono::seconds{1};

}  // namespace

void RateAllocator::set_demand(TimePoint now, ClientId client, std::uint64_t max_rate) {
  std::erase_if(demands_, [&](const Demand& demand) {
    return demand.client == client || demand.expiry < now;
  });
  const auto rate = static_cast<double>(max_rate);
  demands_.insert(std::ranges::lower_bound(demands_, rate, {}, &Demand::rate),
                  {client, rate, now + kDemandLifetime});
}

void RateAllocator::count_sent_bytes(ClientId client, std::uint64_t byte_count) {
  if (std::ranges::find(demands_, client, &Demand::client) != demands_.end()) {
    attributed_byte_count_ += byte_count;
  }
}

void RateAllocator::measure_other_traffic(TimePoint now, std::uint64_t total_byte_count) {
  if (sample_time_ == kDistantPast || total_byte_count < attributed_byte_count_) {
    other_rate_ = 0;  // There is no previous sample, or the counter has restarted.
  } else if (now > sample_time_) {
    const double interval = to_seconds(now - sample_time_);
    const double rate =
        8 * static_cast<double>(total_byte_count - attributed_byte_count_) / interval;
    other_rate_ = std::lerp(rate, other_rate_, std::exp(-interval / to_seconds(kAveragingTime)));
  } else {
    return;
  }
  sample_time_ = now;
  attributed_byte_count_ = total_byte_count;
}

std::uint64_t RateAllocator::get_share(ClientId client, std::uint64_t connection_rate) const {
  const double budget = std::max(static_cast<double>(connection_rate) - other_rate_, 0.0);
  const auto demand = std::ranges::find(demands_, client, &Demand::client);
  return demand == demands_.end() ? 0
                                  : static_cast<std::uint64_t>(std::min(
                                        demand->rate, find_max_min_share(budget, demands_)));
}

}  // namespace mpdgram::daemon
