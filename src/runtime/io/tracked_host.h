#pragma once

#include <future>
#include <memory>
#include <string>
#include <vector>

#include "mpdgram/address.h"
#include "runtime/io/event_sources.h"

namespace mpdgram::io {

/// Keeps the addresses of one "HOST:PORT" current with the system's resolver, without blocking, in
/// the destructor too. After a failed lookup, the previous addresses stay in use.
class TrackedHost {
 public:
  /// `notifier`, unless it is null, is notified when a lookup ends.
  TrackedHost(std::string host_port, std::shared_ptr<Notifier> notifier);

  /// Empty until a lookup succeeds. Addresses keep their order for as long as they are listed,
  /// despite round-robin DNS.
  [[nodiscard]] const std::vector<SocketAddress>& get_addresses() const { return addresses_; }
  [[nodiscard]] TimePoint get_next_timeout() const { return next_lookup_time_; }

  /// Takes the result of a finished lookup, and starts a lookup if one is due.
  void update_addresses(TimePoint now);
  /// Makes a lookup due 2 s after the previous one, instead of 60 s. Call it while the addresses
  /// do not work.
  void request_lookup(TimePoint now);
  /// Makes a failed lookup due again at once, since a name server may have become reachable.
  void handle_network_change(TimePoint now);

 private:
  using LookupResult = Result<std::vector<SocketAddress>>;

  void start_lookup();
  void finish_lookup(TimePoint now, const LookupResult& result);

  std::string host_port_;
  std::shared_ptr<Notifier> notifier_;
  std::vector<SocketAddress> addresses_;
  std::future<LookupResult> lookup_;
  TimePoint next_lookup_time_ = TimePoint::min();
  TimePoint finish_time_;  ///< When the latest lookup ended.
  bool has_failed_ = false;
};

}  // namespace mpdgram::io
