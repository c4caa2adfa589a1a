#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

#include "base/ring_queue.h"
#include "mpdgram/datagram.h"

namespace mpdgram::daemon {

/// Identifies a client on one worker. It is never reused.
using ClientId = std::uint64_t;

/// Datagrams of one client with consecutive identifiers.
struct ClientSends {
  ClientId client = 0;
  SendId first_client_id{};
  SendId first_endpoint_id{};
  std::uint64_t count = 0;
};

/// Maps the values of one SendId counter of the daemon to the clients that sent the datagrams.
class SendRegistry {
 public:
  /// `sends` must have greater endpoint identifiers than all earlier ones.
  void add_sends(TimePoint now, const ClientSends& sends);
  /// Passes each part of a range of the endpoint's identifiers that a client sent to `visit`.
  void visit_sends(SendId first_endpoint_id, std::uint64_t count,
                   absl::FunctionRef<void(const ClientSends&)> visit) const;
  /// Lets the registry forget a range soon, because its outcome was reported.
  void mark_reported(SendId first_endpoint_id, std::uint64_t count);

 private:
  struct Entry {
    ClientSends sends;
    TimePoint send_time;
    std::uint64_t unreported_count = 0;
  };

  /// Returns the index of the first entry that ends after `endpoint_id`.
  [[nodiscard]] std::size_t find_entry(SendId endpoint_id) const;

  RingQueue<Entry> entries_;
};

}  // namespace mpdgram::daemon
