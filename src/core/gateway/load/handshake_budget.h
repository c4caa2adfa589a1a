#pragma once

#include <vector>

#include "base/random_source.h"
#include "base/rate_limiter.h"
#include "core/crypto/secret.h"
#include "mpdgram/address.h"

namespace mpdgram::load {

/// Returns the IPv4 address or the IPv6 /64 prefix of `address`.
[[nodiscard]] SocketAddress get_host(SocketAddress address);

/// Divides the rate of RequestPacer between sources when more Requests arrive than it can queue.
/// Its memory is fixed (journal/handshake-admission.md).
class HandshakeBudget {
 public:
  enum class Decision : std::uint8_t { process, demand_cookie, drop };

  explicit HandshakeBudget(RandomSource& random) { random.fill_bytes(hash_key_.bytes); }

  [[nodiscard]] bool is_overloaded(TimePoint now) const { return now < overload_end_time_; }
  /// Decides on a new handshake from `source`, and charges it if the decision is `process`.
  /// `queue_size` is that of the RequestPacer, and each handshake counts as `cost` ordinary ones.
  [[nodiscard]] Decision admit_request(TimePoint now, const SocketAddress& source,
                                       bool has_valid_cookie, std::size_t queue_size, int cost = 1);

 private:
  [[nodiscard]] std::size_t compute_limiter_index(const SocketAddress& address) const;
  [[nodiscard]] bool take_source_tokens(TimePoint now, const SocketAddress& source, int host_cost);

  crypto::Secret hash_key_;
  RateLimiter arrival_limiter_;
  TimePoint overload_end_time_ = TimePoint::min();
  /// Indexed by a keyed hash. Allocated at the first overload.
  std::vector<RateLimiter> socket_limiters_;
  std::vector<RateLimiter> host_limiters_;
};

}  // namespace mpdgram::load
