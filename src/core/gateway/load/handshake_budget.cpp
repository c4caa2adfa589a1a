#include "core/gateway/load/handshake_budget.h"

#include "core/crypto/hash.h"
#include "core/gateway/load/request_pacer.h"
#include "core/wire/byte_io.h"

namespace mpdgram::load {
namespace {

constexpr int kTotalRate = RequestPacer::kLimit.events_per_second;
/// The burst covers the failover of a whole gateway, which then needs no round trip for a cookie.
constexpr RateLimit kOverloadThreshold{kTotalRate, RequestPacer::kCapacity * 3 / 4};
constexpr Duration kOverloadDuration = std::chrono::seconds{1};
/// A carrier's NAT may put a whole fleet behind one address, so one host gets most of the budget.
constexpr RateLimit kHostLimit{kTotalRate * 3 / 4, RequestPacer::kCapacity / 16};
constexpr RateLimit kSocketLimit{.events_per_second = 10, .burst_size = 4};
constexpr std::size_t kLimiterCount = 4096;
constexpr std::size_t kIpv6PrefixSize = 8;
/// Each queued Request beyond this many lowers every host's rate, so that the busiest hosts share
/// the budget equally, and the queue keeps space for the others.
constexpr int kFairQueueSize = RequestPacer::kCapacity * 3 / 4;

}  // namespace

SocketAddress get_host(SocketAddress address) {
  address.port = 0;
  std::ranges::fill(std::span{address.ip}.subspan(kIpv6PrefixSize), 0);
  return address;
}

HandshakeBudget::Decision HandshakeBudget::admit_request(TimePoint now, const SocketAddress& source,
                                                         bool has_valid_cookie,
                                                         std::size_t queue_size, int cost) {
  if (arrival_limiter_.has_token(now, kOverloadThreshold)) {
    arrival_limiter_.charge_tokens(now, kOverloadThreshold, cost);
  } else {
    overload_end_time_ = now + kOverloadDuration;
  }
  if (!is_overloaded(now)) {
    return Decision::process;
  }
  // Without a cookie the source may be forged, and must not be charged.
  if (!has_valid_cookie) {
    return Decision::demand_cookie;
  }
  const int excess = std::max(cost * static_cast<int>(queue_size) - kFairQueueSize, 0);
  return take_source_tokens(now, source, cost + excess) ? Decision::process : Decision::drop;
}

std::size_t HandshakeBudget::compute_limiter_index(const SocketAddress& address) const {
  const crypto::Tag hash = crypto::compute_mac(
      hash_key_, {std::as_bytes(std::span{address.ip}), crypto::to_big_endian(address.port)});
  return wire::ByteReader{hash}.read_integer<std::uint32_t>() % kLimiterCount;
}

bool HandshakeBudget::take_source_tokens(TimePoint now, const SocketAddress& source,
                                         int host_cost) {
  socket_limiters_.resize(kLimiterCount);
  host_limiters_.resize(kLimiterCount);
  RateLimiter& socket_limiter = socket_limiters_[compute_limiter_index(source)];
  RateLimiter& host_limiter = host_limiters_[compute_limiter_index(get_host(source))];
  if (!host_limiter.has_token(now, kHostLimit) || !socket_limiter.take_token(now, kSocketLimit)) {
    return false;
  }
  host_limiter.charge_tokens(now, kHostLimit, host_cost);
  return true;
}

}  // namespace mpdgram::load
