#include "daemon/status/response_server.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kMaxConnectionDuration = std::chrono::seconds{30};
/// How long a connection is safe from eviction: after its start, and after it has accepted a part
/// of its response.
constexpr Duration kRequestGracePeriod = std::chrono::milliseconds{100};
constexpr Duration kResponseGracePeriod = std::chrono::seconds{1};
/// Without a free descriptor, accept fails while the listener stays readable.
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds{50};
constexpr std::size_t kMaxRequestSize = 16384;

}  // namespace

ResponseServer::ResponseServer(Config config)
    : config_(std::move(config)),
      thread_(io::start_background_thread(std::bind_front(&ResponseServer::serve_clients, this))) {}

void ResponseServer::serve_clients(const std::stop_token& stop_token) {
  const std::stop_callback interrupt_wait{stop_token,
                                          [this] { shutdown(config_.listener, SHUT_RDWR); }};
  while (!stop_token.stop_requested()) {
    if (io::read_host_time() >= get_accept_time() &&
        io::wait_until_readable(config_.listener, Duration::zero())) {
      accept_client();
    }
    for (Connection& connection : connections_) {
      if (stop_token.stop_requested() || !receive_request(connection) ||
          !send_response(connection) || io::read_host_time() >= connection.expiry_time) {
        connection.socket = {};
      }
    }
    std::erase_if(connections_, [](const Connection& entry) { return !entry.socket.is_open(); });
    wait_for_sockets();
  }
}

void ResponseServer::wait_for_sockets() const {
  const TimePoint now = io::read_host_time();
  const TimePoint accept_time = get_accept_time();
  const bool may_accept = now >= accept_time;
  TimePoint timeout = may_accept ? now + kMaxConnectionDuration : accept_time;
  // Without POLLIN, the listener still reports its shutdown.
  std::vector<pollfd> requests{{.fd = config_.listener}};
  requests.back().events = may_accept ? POLLIN : 0;
  for (const Connection& connection : connections_) {
    requests.push_back({.fd = connection.socket.get()});
    requests.back().events = connection.response ? POLLOUT : POLLIN;
    timeout = std::min(timeout, connection.expiry_time);
  }
  const auto duration = std::chrono::ceil<std::chrono::milliseconds>(io::get_timeout(now, timeout));
  poll(requests.data(), requests.size(), static_cast<int>(duration.count()));
}

TimePoint ResponseServer::get_accept_time() const {
  if (connections_.size() < config_.max_connection_count) {
    return retry_time_;
  }
  return std::max(
      retry_time_,
      std::ranges::min_element(connections_, {}, &Connection::eviction_time)->eviction_time);
}

void ResponseServer::accept_client() {
  if (connections_.size() >= config_.max_connection_count) {
    connections_.erase(std::ranges::min_element(connections_, {}, &Connection::eviction_time));
  }
  const TimePoint now = io::read_host_time();
  if (io::FileDescriptor socket = config_.accept_connection(); socket.is_open()) {
    connections_.push_back(
        {std::move(socket), now + kMaxConnectionDuration, now + kRequestGracePeriod});
  } else {
    retry_time_ = now + kAcceptRetryInterval;
  }
}

bool ResponseServer::receive_request(Connection& connection) const {
  if (connection.response) {
    return true;
  }
  std::array<char, kMaxRequestSize> block;
  const ssize_t size = recv(connection.socket.get(), block.data(), block.size(), 0);
  const bool is_open = size > 0 || (size < 0 && errno == EAGAIN);
  connection.request.append(block.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
  connection.response = config_.make_response(connection.request);
  return connection.response || (is_open && connection.request.size() < kMaxRequestSize);
}

bool ResponseServer::send_response(Connection& connection) {
  if (!connection.response) {
    return true;
  }
  const auto rest = std::string_view{*connection.response}.substr(connection.sent_size);
  const ssize_t size = send(connection.socket.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
  if (size < 0) {
    return errno == EAGAIN;
  }
  connection.sent_size += static_cast<std::size_t>(size);
  connection.eviction_time = io::read_host_time() + kResponseGracePeriod;
  return connection.sent_size < connection.response->size();
}

}  // namespace mpdgram::daemon
