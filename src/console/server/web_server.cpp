#include "console/server/web_server.h"

#include <netinet/tcp.h>

#include <deque>
#include <mutex>
#include <set>
#include <utility>  // Boost 1.74 omits it.

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>

#include "base/error.h"
#include "base/rate_limiter.h"
#include "console/server/movable_executor.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/io/native_address.h"
#include "runtime/io/text_file.h"

// NOLINTBEGIN(misc-no-recursion): each handler starts the next asynchronous operation.
namespace mpdgram::console {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using beast::error_code;
using Socket = asio::ip::tcp::socket;
using TlsSocket = asio::ssl::stream<Socket>;
using TlsContext = std::shared_ptr<asio::ssl::context>;

constexpr std::size_t kMaxPemSize = std::size_t{1} << 20U;
constexpr std::size_t kReadSize = 4096;
constexpr std::string_view kHeaderEnd = "\r\n\r\n";
constexpr int kMaxUnsentBytes = 16 * 1024;
constexpr std::chrono::seconds kCloseTimeout{1};
/// Bounds the processor time of handshakes, and the retries while no descriptor is left.
constexpr std::chrono::milliseconds kAcceptInterval{1};
/// BBR shrinks its window to four packets every 10 s, and paces a frame at the mean rate after a
/// loss. Both make frames late. A restart keeps the window and undoes both, and LastHop keeps the
/// queue short instead (journal/console-last-hop.md).
constexpr std::chrono::seconds kBbrRestartInterval{1};
/// A browser sends no pings.
constexpr RateLimit kControlFrameLimit{.events_per_second = 10, .burst_size = 100};

bool set_tcp_option(int descriptor, int option, const auto& value) {
  return setsockopt(descriptor, IPPROTO_TCP, option, &value, sizeof(value)) == 0;
}

Result<TlsContext> load_tls_context(const TlsFiles& files) {
  if (files.certificate_path.empty()) {
    return nullptr;
  }
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  // OpenSSL would ask the terminal for the passphrase of an encrypted key.
  context->set_password_callback([](auto... /*arguments*/) { return std::string{}; });
  const auto chain = read_text_file(files.certificate_path, kMaxPemSize);
  auto key = read_text_file(files.key_path, kMaxPemSize);
  if (const auto result = check_all(chain, key); !result) {
    return tl::unexpected{result.error()};
  }
  error_code chain_error;
  error_code key_error;
  (void)context->use_certificate_chain(asio::buffer(*chain), chain_error);
  (void)context->use_private_key(asio::buffer(*key), asio::ssl::context::pem, key_error);
  OPENSSL_cleanse(key->data(), key->size());
  if (chain_error) {
    return make_error("{}: expected a certificate chain in PEM: {}",
                      files.certificate_path.string(), chain_error.message());
  }
  if (key_error || SSL_CTX_check_private_key(context->native_handle()) != 1) {
    return make_error("{}: expected the unencrypted private key of {} in PEM",
                      files.key_path.string(), files.certificate_path.string());
  }
  return context;
}

/// Counts the connections of strangers. Thread-safe.
class StrangerTable {
 public:
  /// Counts until it is destroyed.
  using Entry = std::shared_ptr<void>;

  /// Returns null at a limit.
  [[nodiscard]] Entry add_entry(SocketAddress address) {
    address.port = 0;
    std::unique_lock lock{mutex_};
    if (addresses_.size() >= WebServer::kMaxStrangerCount ||
        addresses_.count(address) >= WebServer::kMaxStrangerCountPerAddress) {
      return nullptr;
    }
    const auto position = addresses_.insert(address);
    lock.unlock();  // A failed allocation calls the deleter.
    return {this, [position](StrangerTable* table) {
              const std::scoped_lock erase_lock{table->mutex_};
              table->addresses_.erase(position);
            }};
  }

 private:
  std::mutex mutex_;
  std::multiset<SocketAddress> addresses_;
};

struct ServerContext {
  ServerConfig config;
  WebServer::HandlerFactory make_handler;
  StrangerTable strangers;
  bool has_bbr = false;
};

/// One connection, which has either one HTTP request or a WebSocket. It runs on its socket's
/// strand.
template <typename Stream>
class Connection final : public WebSocket, public std::enable_shared_from_this<Connection<Stream>> {
 public:
  Connection(const ServerContext& server, const SocketAddress& remote_address,
             StrangerTable::Entry stranger_entry, const MovableExecutor& inner_executor,
             auto&&... stream_arguments)
      : server_(server),
        remote_address_(remote_address),
        stranger_entry_(std::move(stranger_entry)),
        inner_executor_(inner_executor),
        stream_(std::forward<decltype(stream_arguments)>(stream_arguments)...),
        executor_(stream_.get_executor()),
        timer_(executor_) {}

  void start() {
    post_task([this] {
      set_timeout(WebServer::kStrangerTimeout);
      if constexpr (std::is_same_v<Stream, TlsSocket>) {
        stream_.next_layer().async_handshake(TlsSocket::server,
                                             continue_with(&Connection::read_request));
      } else {
        read_request();
      }
    });
  }

  void write_message(std::vector<std::byte> message) override {
    post_task(
        [this, content = std::move(message)]() mutable { queue_message(std::move(content)); });
  }

  void mark_authorized(std::size_t max_message_size) override {
    timer_.expires_at(asio::steady_timer::time_point::max());
    stranger_entry_.reset();
    stream_.read_message_max(max_message_size);
    inner_executor_.move_to_owner();
  }

  void close(std::vector<std::byte> last_message) override {
    post_task([this, content = std::move(last_message)]() mutable {
      queue_message(std::move(content));
      if (!std::exchange(is_closing_, true)) {
        set_timeout(kCloseTimeout);
      }
    });
  }

 private:
  void post_task(auto task) {
    asio::post(executor_,
               [self = this->shared_from_this(), run = std::move(task)]() mutable { run(); });
  }

  /// Returns a completion handler that calls `next_step`, or ends the connection after an error.
  [[nodiscard]] auto continue_with(void (Connection::*next_step)()) {
    return
        [self = this->shared_from_this(), next_step](error_code error, std::size_t /*size*/ = 0) {
          if (error) {
            self->end_connection(error.message());
          } else if (!self->has_ended_) {
            ((*self).*next_step)();
          }
        };
  }

  void set_timeout(std::chrono::seconds timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = this->shared_from_this()](error_code /*error*/) {
      // The expiry may have been replaced after this handler was queued.
      if (self->timer_.expiry() <= asio::steady_timer::clock_type::now()) {
        self->end_connection("timeout");
      }
    });
  }

  /// Beast's parser bounds neither a header that arrives in parts nor the memory of its fields. So
  /// it gets only a whole header, and exists only in answer_request.
  void read_request() {
    const std::size_t size = std::min(WebServer::kMaxRequestSize - buffer_.size(), kReadSize);
    stream_.next_layer().async_read_some(
        buffer_.prepare(size),
        [self = this->shared_from_this()](error_code error, std::size_t read_size) {
          self->buffer_.commit(read_size);
          self->continue_with (&Connection::check_request)(error);
        });
  }

  [[nodiscard]] std::string_view get_input() const {
    return {static_cast<const char*>(buffer_.data().data()), buffer_.size()};
  }

  void check_request() {
    const std::string_view input = get_input();
    const std::size_t start = input.size() - std::min(input.size(), kReadSize + kHeaderEnd.size());
    // The parser refuses other protocols, such as TLS, whose clients would wait for the timeout.
    if (input.find(kHeaderEnd, start) != std::string_view::npos ||
        input.find('\0', start) != std::string_view::npos) {
      answer_request();
    } else if (input.size() < WebServer::kMaxRequestSize) {
      read_request();
    } else {
      write_response({HttpStatus::header_too_large,
                      "The request's header is too large. Delete this site's cookies.\n"},
                     &Connection::discard_input);
    }
  }

  /// Closing the socket with unread input would reset the connection, and discard the response.
  void discard_input() {
    stream_.next_layer().async_read_some(buffer_.prepare(kReadSize),
                                         continue_with(&Connection::discard_input));
  }

  void answer_request() {
    http::request_parser<http::empty_body> parser;
    parser.header_limit(WebServer::kMaxRequestSize);
    error_code error;
    parser.put(buffer_.data(), error);
    if (error) {
      end_connection(error.message());
      return;
    }
    const auto& request = parser.get();
    const auto to_view = [](auto text) { return std::string_view{text.data(), text.size()}; };
    const HttpResponse response = route_request(
        {to_view(request.method_string()), to_view(request.target()),
         to_view(request[http::field::origin]), beast::websocket::is_upgrade(request)},
        server_.config.site);
    if (response.status == HttpStatus::switching_protocols) {
      stream_.binary(true);
      stream_.auto_fragment(false);
      stream_.read_message_max(WebServer::kMaxStrangerMessageSize);
      stream_.control_callback([this](auto... /*frame*/) { count_control_frame(); });
      stream_.async_accept(request, continue_with(&Connection::open_handler));
      buffer_ = {};
      return;
    }
    write_response(response, &Connection::finish);
  }

  void write_response(const HttpResponse& response, void (Connection::*next_step)()) {
    const auto [status, body, content_type] = response;
    response_.result(static_cast<unsigned>(status));
    response_.set(http::field::content_type, content_type);
    response_.set("Content-Security-Policy", server_.config.site.security_policy);
    for (const auto& [name, value] : kResponseHeaders) {
      response_.set(name, value);
    }
    response_.keep_alive(false);
    response_.content_length(body.size());
    response_.body() = {body.data(), get_input().starts_with("HEAD ") ? 0 : body.size()};
    buffer_ = {};
    http::async_write(stream_.next_layer(), response_, continue_with(next_step));
  }

  void count_control_frame() {
    if (!control_frames_.take_token(io::read_host_time(), kControlFrameLimit)) {
      end_connection("too many WebSocket control frames");
    }
  }

  void open_handler() {
    handler_ = server_.make_handler(this->shared_from_this(), remote_address_);
    read_message();
  }

  void read_message() {
    buffer_.clear();
    stream_.async_read(buffer_, continue_with(&Connection::pass_message));
  }

  void pass_message() {
    if (!is_closing_) {
      handler_->handle_message(
          {static_cast<const std::byte*>(buffer_.data().data()), buffer_.size()});
    }
    read_message();
  }

  void queue_message(std::vector<std::byte> message) {
    if (!is_closing_) {
      messages_.push_back(std::move(message));
      if (messages_.size() == 1) {
        write_front_message();
      }
    }
  }

  void write_front_message() {
    if (const TimePoint now = io::read_host_time(); server_.has_bbr && now >= bbr_restart_time_) {
      bbr_restart_time_ = now + kBbrRestartInterval;
      const int descriptor = beast::get_lowest_layer(stream_).native_handle();
      set_tcp_option(descriptor, TCP_CONGESTION, "reno");
      set_tcp_option(descriptor, TCP_CONGESTION, "bbr");
    }
    stream_.async_write(asio::buffer(messages_.front()), continue_with(&Connection::finish_write));
  }

  void finish_write() {
    messages_.pop_front();
    if (!messages_.empty()) {
      write_front_message();
    } else if (is_closing_) {
      stream_.async_close(beast::websocket::close_code::normal, continue_with(&Connection::finish));
      return;
    }
    handler_->handle_written();
  }

  void finish() { end_connection("closed by the console"); }

  void end_connection(const std::string& cause) {
    has_ended_ = is_closing_ = true;
    timer_.cancel();
    error_code error;
    (void)beast::get_lowest_layer(stream_).close(error);
    stranger_entry_.reset();
    if (const auto handler = std::move(handler_)) {
      handler->handle_close(cause);
    }
  }

  const ServerContext& server_;
  SocketAddress remote_address_;
  StrangerTable::Entry stranger_entry_;
  MovableExecutor inner_executor_;  ///< Of the strand `executor_`.
  beast::websocket::stream<Stream, /*deflateSupported=*/false> stream_;
  const Socket::executor_type executor_;
  asio::steady_timer timer_;
  beast::flat_buffer buffer_;
  http::response<http::span_body<const char>> response_;
  std::unique_ptr<SocketHandler> handler_;
  std::deque<std::vector<std::byte>> messages_;  ///< The first is being written.
  RateLimiter control_frames_;
  TimePoint bbr_restart_time_ = io::read_host_time();
  bool is_closing_ = false;
  bool has_ended_ = false;
};

class BeastServer final : public WebServer {
 public:
  BeastServer(const ServerConfig& config, HandlerFactory make_handler)
      : server_{config, std::move(make_handler)} {}
  BeastServer(const BeastServer&) = delete;
  BeastServer& operator=(const BeastServer&) = delete;
  ~BeastServer() override { stop_threads(); }

  [[nodiscard]] Result<void> listen() {
    const io::NativeAddress address = io::to_native_address(server_.config.listen_address);
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), &address, address.get_size());
    try {
      acceptor_ = asio::ip::tcp::acceptor{context_, endpoint};
    } catch (const boost::system::system_error& error) {
      return io::make_system_error("cannot listen on " + to_string(server_.config.listen_address),
                                   error.code().value());
    }
    // An accepted socket inherits these. With 1% loss, CUBIC cannot carry a few cameras.
    const int descriptor = acceptor_.native_handle();
    server_.has_bbr = set_tcp_option(descriptor, TCP_CONGESTION, "bbr");
    if (!set_tcp_option(descriptor, TCP_NODELAY, 1) ||
        !set_tcp_option(descriptor, TCP_NOTSENT_LOWAT, kMaxUnsentBytes)) {
      return io::make_system_error("cannot set the options of the TCP socket");
    }
    return {};
  }

  void start_threads(std::size_t thread_count) {
    accept_connection();
    while (threads_.size() < thread_count) {
      threads_.push_back(io::start_background_thread([this] { context_.run(); }));
    }
    threads_.push_back(io::start_background_thread([this] {
      const auto work_guard = asio::make_work_guard(stranger_context_);
      stranger_context_.run();
    }));
  }

  void stop_threads() override {
    context_.stop();
    stranger_context_.stop();
    threads_.clear();
  }

  [[nodiscard]] Result<void> reload_certificate() override {
    return load_tls_context(server_.config.tls).map([this](TlsContext context) {
      const std::scoped_lock lock{mutex_};
      tls_context_ = std::move(context);
    });
  }

  [[nodiscard]] bool has_bbr() const override { return server_.has_bbr; }

 private:
  void accept_connection() {
    const MovableExecutor executor{stranger_context_, context_};
    acceptor_.async_accept(
        Socket::executor_type{asio::make_strand(executor)}, remote_endpoint_,
        [this, executor](error_code error, Socket socket) {
          if (!error) {
            start_connection(std::move(socket), executor);
          }
          accept_timer_.expires_after(kAcceptInterval);
          accept_timer_.async_wait([this](error_code /*error*/) { accept_connection(); });
        });
  }

  void start_connection(Socket socket, const MovableExecutor& executor) {
    const SocketAddress address = io::read_socket_address(*remote_endpoint_.data());
    StrangerTable::Entry entry = server_.strangers.add_entry(address);
    if (!entry) {
      return;
    }
    const std::scoped_lock lock{mutex_};
    if (tls_context_) {
      // The stream holds a reference count of OpenSSL's context, so a reload does not affect it.
      std::make_shared<Connection<TlsSocket>>(server_, address, std::move(entry), executor,
                                              std::move(socket), *tls_context_)
          ->start();
    } else {
      std::make_shared<Connection<Socket>>(server_, address, std::move(entry), executor,
                                           std::move(socket))
          ->start();
    }
  }

  ServerContext server_;
  std::mutex mutex_;  ///< Guards `tls_context_`.
  TlsContext tls_context_;
  asio::io_context context_;
  /// Follows `context_`, because its pending handlers own sockets of that.
  asio::io_context stranger_context_;
  asio::ip::tcp::acceptor acceptor_{context_};
  asio::ip::tcp::endpoint remote_endpoint_;
  asio::steady_timer accept_timer_{context_};
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<void> check_tls_files(const TlsFiles& files) { return check_all(load_tls_context(files)); }

Result<std::unique_ptr<WebServer>> start_web_server(const ServerConfig& config,
                                                    std::size_t thread_count,
                                                    WebServer::HandlerFactory make_handler) {
  auto server = std::make_unique<BeastServer>(config, std::move(make_handler));
  return server->reload_certificate()
      .and_then([&] { return server->listen(); })
      .map([&]() -> std::unique_ptr<WebServer> {
        server->start_threads(thread_count);
        return std::move(server);
      });
}

}  // namespace mpdgram::console
// NOLINTEND(misc-no-recursion)
