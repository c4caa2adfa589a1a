#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "daemon/channels/socket_inspector.h"

namespace mpdgram::daemon {

struct SocketListing {
  TimePoint start_time;
  Duration duration{};
  PortRange ports;
  std::vector<ListedSocket> sockets;
};

/// Lists sockets on a thread of its own, once for all workers. The kernel walks all UDP sockets of
/// the host for a listing, which takes milliseconds if there are thousands. Thread-safe.
class BackgroundLister {
 public:
  /// Returns true if the thread runs, which it then does with a copy of `inspector`.
  [[nodiscard]] bool start_thread(const SocketInspector& inspector);
  /// Requests a listing of `ports`. Returns the latest one if it has them and began after
  /// `min_start_time`.
  [[nodiscard]] std::optional<SocketListing> poll_listing(PortRange ports,
                                                          TimePoint min_start_time);

 private:
  void serve_requests(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::optional<PortRange> requested_ports_;
  std::optional<SocketListing> listing_;
  std::unique_ptr<SocketInspector> inspector_;
  std::jthread thread_;
};

}  // namespace mpdgram::daemon
