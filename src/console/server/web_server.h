#pragma once

// HTTP, TLS and WebSocket, on threads of their own, so that no stranger reaches a packet thread.
// All strangers share one further thread, so that their handshakes delay no page's message.
// Only web_server.cpp includes Boost.Beast, which is slow to compile.

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "console/server/http_routes.h"
#include "mpdgram/address.h"
#include "mpdgram/datagram.h"

namespace mpdgram::console {

/// Thread-safe, except for mark_authorized. After the connection's end, the calls do nothing.
class WebSocket {
 public:
  virtual ~WebSocket() = default;

  /// SocketHandler::handle_written follows once the kernel has the message. That keeps at most
  /// 16 KiB unsent.
  virtual void write_message(std::vector<std::byte> message) = 0;
  /// Ends the limits of a stranger's connection. Only SocketHandler::handle_message may call it.
  virtual void mark_authorized(std::size_t max_message_size) = 0;
  /// Writes `last_message` if the socket takes it within a second, and ends the connection.
  virtual void close(std::vector<std::byte> last_message) = 0;
};

/// The calls come from the server's threads, one at a time.
class SocketHandler {
 public:
  virtual ~SocketHandler() = default;

  virtual void handle_message(Payload message) = 0;
  virtual void handle_written() = 0;
  /// The last call.
  virtual void handle_close(const std::string& cause) = 0;
};

struct TlsFiles {
  std::filesystem::path certificate_path;  ///< A chain in PEM. Empty: there is no TLS.
  std::filesystem::path key_path;
};

struct ServerConfig {
  SocketAddress listen_address;
  Site site;
  TlsFiles tls;
};

class WebServer {
 public:
  // The limits of a stranger, which every connection is until mark_authorized.
  static constexpr std::chrono::seconds kStrangerTimeout{10};
  /// Of a request's header. Authenticating proxies set cookies of many KiB.
  static constexpr std::uint32_t kMaxRequestSize = 60 * 1024;
  static constexpr std::size_t kMaxStrangerMessageSize = 4096;
  static constexpr std::size_t kMaxStrangerCount = 1024;
  static constexpr std::size_t kMaxStrangerCountPerAddress = 256;

  /// Must be thread-safe.
  using HandlerFactory = std::function<std::unique_ptr<SocketHandler>(
      const std::shared_ptr<WebSocket>& socket, const SocketAddress& remote_address)>;

  /// Every WebSocket must be released before the server.
  virtual ~WebServer() = default;

  /// Ends all calls of the handlers.
  virtual void stop_threads() = 0;
  /// Reads the files again, for later connections. After an error, the previous ones stay in use.
  [[nodiscard]] virtual Result<void> reload_certificate() = 0;
  /// Returns false if the kernel lacks BBR, or does not let this process use it.
  [[nodiscard]] virtual bool has_bbr() const = 0;
};

[[nodiscard]] Result<void> check_tls_files(const TlsFiles& files);
/// `thread_count` threads serve the authorized connections.
[[nodiscard]] Result<std::unique_ptr<WebServer>> start_web_server(
    const ServerConfig& config, std::size_t thread_count, WebServer::HandlerFactory make_handler);

}  // namespace mpdgram::console
