#pragma once

// A page's WebSocket on the server's threads: its authorization, and then its way to a worker.

#include <atomic>

#include "console/page_slots.h"
#include "console/server/web_server.h"
#include "console/session/authorization.h"
#include "daemon/common/mailbox.h"

namespace mpdgram::console {

struct MessageWritten {};
using SocketEvent = std::variant<Bytes, MessageWritten, CloseNotice>;

/// A page that has proved its grant.
struct AdmittedPage {
  PrivateKey operator_key;
  Authorization authorization;
  SocketAddress address;
  std::shared_ptr<const PageSlot> slot;
  std::weak_ptr<WebSocket> socket;
  std::shared_ptr<daemon::Mailbox<SocketEvent>> events;
  /// Of the messages in `events`. Their reader subtracts them.
  std::shared_ptr<std::atomic<std::size_t>> waiting_bytes;

  /// Logs `notice`, and sends it to the page.
  void close_socket(const CloseNotice& notice) const;
};

/// The console, as its connections see it. Thread-safe.
class PageRegistry {
 public:
  virtual ~PageRegistry() = default;

  [[nodiscard]] virtual std::shared_ptr<const AccessRules> get_rules() = 0;
  [[nodiscard]] virtual PageSlots& get_slots() = 0;
  virtual void start_page(AdmittedPage page) = 0;
};

[[nodiscard]] GrantTime read_wall_time();

/// A WebServer::HandlerFactory.
[[nodiscard]] std::unique_ptr<SocketHandler> open_page_connection(
    PageRegistry& registry, const std::shared_ptr<WebSocket>& socket, const SocketAddress& address);

}  // namespace mpdgram::console
