#pragma once

#include <map>
#include <string>
#include <tuple>

#include "base/rate_limiter.h"
#include "base/ring_queue.h"
#include "mpdgram/datagram.h"

namespace mpdgram::daemon {

/// Writes the refusals of a worker's channels to standard error. Those that the rate limit of
/// messages would suppress are summed, and share the next line.
class RefusalLog {
 public:
  RefusalLog() = default;
  RefusalLog(const RefusalLog&) = delete;
  RefusalLog& operator=(const RefusalLog&) = delete;
  ~RefusalLog() { write_sums(order_.size()); }

  /// `reason` must have static storage.
  void add_refusals(const std::string& peer_name, ChannelId channel, std::string_view reason,
                    std::uint64_t count);
  /// Writes the oldest sums if the rate limit allows a message.
  void write_message(TimePoint now);

 private:
  using Key = std::tuple<std::string, ChannelId, std::string_view>;

  void write_sums(std::size_t count);

  std::map<Key, std::uint64_t> sums_;
  RingQueue<Key> order_;  ///< The keys of `sums_`, oldest first.
  RateLimiter limiter_;
};

}  // namespace mpdgram::daemon
