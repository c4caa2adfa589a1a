#include "console/page_connection.h"

#include "base/error.h"
#include "daemon/common/logging.h"

namespace mpdgram::console {
namespace {

// Twice the burst that a session accepts.
constexpr std::size_t kMaxWaitingMessageCount = 8192;
constexpr std::size_t kMaxWaitingBytes = std::size_t{8} << 20U;

class PageConnection final : public SocketHandler {
 public:
  PageConnection(PageRegistry& registry, const std::shared_ptr<WebSocket>& socket,
                 const SocketAddress& address)
      : registry_(registry), socket_(socket), address_(address) {
    socket->write_message(
        encode_record(make_challenge(derive_public_key(*operator_key_), read_wall_time())));
  }

  void handle_message(Payload message) override {
    if (operator_key_) {
      if (const auto result = admit_page(*std::exchange(operator_key_, {}), message); !result) {
        daemon::log_message(daemon::LogLevel::warning, "refused a page at {}: {}",
                            to_string(address_), result.error().message);
        socket_.lock()->close(encode_record(result.error()));
      }
    } else if (events_) {
      pass_message(message);
    }
  }

  void handle_written() override { post_event(MessageWritten{}); }
  void handle_close(const std::string& cause) override {
    post_event(CloseNotice{CloseCode::disconnected, cause});
  }

 private:
  void pass_message(Payload message) {
    *waiting_bytes_ += message.size();
    if (*waiting_bytes_ > kMaxWaitingBytes ||
        !events_->post_message(Bytes{message.begin(), message.end()}, kMaxWaitingMessageCount)) {
      std::exchange(events_, nullptr)
          ->post_message(CloseNotice{CloseCode::limit_exceeded,
                                     "the page sends faster than the console reads"});
    }
  }

  void post_event(const SocketEvent& event) {
    if (events_) {
      events_->post_message(event);
    }
  }

  Result<void, CloseNotice> admit_page(const PrivateKey& key, Payload message) {
    auto authorization =
        verify_first_message(*registry_.get_rules(), derive_public_key(key), message);
    if (!authorization) {
      return tl::unexpected{authorization.error()};
    }
    auto slot = registry_.get_slots().reserve_slot(authorization->grant.name);
    auto events = daemon::Mailbox<SocketEvent>::open();
    if (const auto result = check_all(slot, events); !result) {
      return tl::unexpected{CloseNotice{CloseCode::full, result.error().message}};
    }
    events_ = std::move(*events);
    socket_.lock()->mark_authorized(kMaxPageMessageSize);
    registry_.start_page({key, std::move(*authorization), address_, std::move(*slot), socket_,
                          events_, waiting_bytes_});
    return {};
  }

  PageRegistry& registry_;
  std::weak_ptr<WebSocket> socket_;  ///< It owns this handler.
  SocketAddress address_;
  std::optional<PrivateKey> operator_key_ = generate_private_key();  ///< Until the first message.
  std::shared_ptr<daemon::Mailbox<SocketEvent>> events_;             ///< Null unless admitted.
  std::shared_ptr<std::atomic<std::size_t>> waiting_bytes_ =
      std::make_shared<std::atomic<std::size_t>>(0);
};

}  // namespace

void AdmittedPage::close_socket(const CloseNotice& notice) const {
  daemon::log_message(daemon::LogLevel::info, "the page of {} at {} has ended: {}",
                      authorization.grant.name, to_string(address), notice.message);
  if (const auto open_socket = socket.lock()) {
    open_socket->close(encode_record(notice));
  }
}

GrantTime read_wall_time() {
  return std::chrono::floor<GrantTime::duration>(std::chrono::system_clock::now());
}

std::unique_ptr<SocketHandler> open_page_connection(PageRegistry& registry,
                                                    const std::shared_ptr<WebSocket>& socket,
                                                    const SocketAddress& address) {
  return std::make_unique<PageConnection>(registry, socket, address);
}

}  // namespace mpdgram::console
