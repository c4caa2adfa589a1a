#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "mpdgram/clock.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::daemon {

/// Sends one response on each connection of a listening stream socket, and closes the connection.
/// Its thread never waits for a single client, so an idle or slow client delays no other.
class ResponseServer {
 public:
  /// The functions run on the server's thread.
  struct Config {
    /// Non-blocking. `accept_connection` must keep it open.
    int listener = -1;
    /// Returns a non-blocking connection, or a closed descriptor.
    std::function<io::FileDescriptor()> accept_connection;
    /// Gets all bytes of the client so far, at first none. Returns nothing if it needs more.
    std::function<std::optional<std::string>(std::string_view request)> make_response;
    /// At this count, a new connection replaces one that makes no progress.
    std::size_t max_connection_count = 1;
  };

  explicit ResponseServer(Config config);

 private:
  struct Connection {
    io::FileDescriptor socket;
    TimePoint expiry_time;
    TimePoint eviction_time;  ///< From then on, a new connection may replace this one.
    std::string request;
    std::optional<std::string> response;
    std::size_t sent_size = 0;
  };

  void serve_clients(const std::stop_token& stop_token);
  void wait_for_sockets() const;
  /// Returns the earliest time at which accept_client may be called.
  [[nodiscard]] TimePoint get_accept_time() const;
  void accept_client();
  /// These do not block, and return false if `connection` has ended.
  [[nodiscard]] bool receive_request(Connection& connection) const;
  [[nodiscard]] static bool send_response(Connection& connection);

  Config config_;
  std::vector<Connection> connections_;
  TimePoint retry_time_ = TimePoint::min();  ///< After a failure of accept.
  std::jthread thread_;
};

}  // namespace mpdgram::daemon
