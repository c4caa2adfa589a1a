// The console's web server, with hand-written clients.

#include "console/server/web_server.h"

#include <malloc.h>
#include <sys/socket.h>

#include <future>

#include <gmock/gmock.h>

#include "lab/process/port_reservation.h"
#include "runtime/io/native_address.h"

namespace mpdgram::console {
namespace {

using namespace std::string_view_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kUpgradeRequest =
    "GET /socket HTTP/1.1\r\nHost: test\r\nOrigin: http://test\r\nConnection: Upgrade\r\n"
    "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
/// A binary message, and its mask of zeros.
constexpr std::string_view kClientFrame = "\x82\x84\0\0\0\0ping"sv;

/// Authorizes its connection, and returns each message.
class EchoHandler final : public SocketHandler {
 public:
  explicit EchoHandler(WebSocket& socket) : socket_(socket) {}
  void handle_message(Payload message) override {
    socket_.mark_authorized(WebServer::kMaxStrangerMessageSize);
    socket_.write_message({message.begin(), message.end()});
  }
  void handle_written() override {}
  void handle_close(const std::string& /*cause*/) override {}

 private:
  WebSocket& socket_;
};

class WebServerTest : public testing::Test {
 protected:
  [[nodiscard]] io::FileDescriptor send_request(std::string_view text) const {
    io::FileDescriptor client{socket(AF_INET, SOCK_STREAM, 0)};
    const io::NativeAddress address = io::to_native_address(port.get_address());
    const timeval timeout{.tv_sec = 30};
    setsockopt(client.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    EXPECT_EQ(connect(client.get(), &address.generic, address.get_size()), 0);
    send_text(client, text);
    return client;
  }
  static void send_text(const io::FileDescriptor& client, std::string_view text) {
    EXPECT_EQ(send(client.get(), text.data(), text.size(), MSG_NOSIGNAL), text.size());
  }
  /// Also returns at the connection's end, or after a timeout.
  static std::string read_until(const io::FileDescriptor& client, std::string_view suffix) {
    std::string text;
    for (char next = 0; !text.ends_with(suffix) && recv(client.get(), &next, 1, 0) == 1;) {
      text += next;
    }
    return text;
  }
  static std::string exchange_message(const io::FileDescriptor& client) {
    send_text(client, kClientFrame);
    return read_until(client, "ping");
  }

  process::PortReservation port;
  std::function<void()> handle_stranger = [] {};
  std::unique_ptr<WebServer> server =
      start_web_server({port.get_address(), {.origins = {"http://test"}}}, 1,
                       [this](const auto& socket, const auto& /*address*/) {
                         handle_stranger();
                         return std::make_unique<EchoHandler>(*socket);
                       })
          .value();
};

TEST_F(WebServerTest, BusyStrangerDelaysNoAuthorizedConnection) {
  const auto page = send_request(kUpgradeRequest);
  ASSERT_THAT(read_until(page, "\r\n\r\n"), StartsWith("HTTP/1.1 101"));
  ASSERT_THAT(exchange_message(page), EndsWith("ping"));
  ASSERT_THAT(exchange_message(page), EndsWith("ping"));
  std::promise<void> started;
  std::promise<void> released;
  handle_stranger = [&, release = released.get_future().share()] {
    started.set_value();
    release.wait();
  };
  const auto stranger = send_request(kUpgradeRequest);
  started.get_future().wait();
  EXPECT_THAT(exchange_message(page), EndsWith("ping"));
  released.set_value();
  server->stop_threads();
}

TEST_F(WebServerTest, AnswersHeadWithoutABodyAndNamesTheAllowedMethods) {
  EXPECT_THAT(read_until(send_request("HEAD /settings.json HTTP/1.1\r\n\r\n"), "{}"),
              testing::AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("Content-Length: 2\r\n"),
                             EndsWith("\r\n\r\n")));
  EXPECT_THAT(read_until(send_request("PUT / HTTP/1.1\r\n\r\n"), "\r\n\r\n"),
              testing::AllOf(StartsWith("HTTP/1.1 405"), HasSubstr("Allow: GET, HEAD\r\n")));
}

TEST_F(WebServerTest, AcceptsLargeCookiesAndExplainsItsLimit) {
  const auto request_with_cookie = [this](std::size_t size) {
    return read_until(
        send_request("GET / HTTP/1.1\r\nCookie: " + std::string(size, 'c') + "\r\n\r\n"), "\r\n");
  };
  EXPECT_THAT(request_with_cookie(WebServer::kMaxRequestSize - 100), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(request_with_cookie(std::size_t{4} * WebServer::kMaxRequestSize),
              StartsWith("HTTP/1.1 431"));
}

TEST_F(WebServerTest, LimitsAHeaderWhoseLinesEndOneByteBeforeEachRead) {
  std::string request = "GET / HTTP/1.1\r\n";
  while (request.size() < std::size_t{4} * WebServer::kMaxRequestSize) {
    request += "a: ";
    request += std::string(509 - request.size() % 512, 'v') + "\r\n";
  }
  EXPECT_THAT(read_until(send_request(request + "\r\n"), "\r\n"), StartsWith("HTTP/1.1 431"));
}

TEST_F(WebServerTest, ReleasesTheHeaderAfterTheUpgrade) {
  constexpr std::size_t kClientCount = 20;
  std::string request{kUpgradeRequest.substr(0, kUpgradeRequest.size() - 2)};
  while (request.size() < WebServer::kMaxRequestSize - 100) {
    request += "a:\r\n";
  }
  request += "\r\n";
  std::vector<io::FileDescriptor> clients;
  const std::size_t heap_size = mallinfo2().uordblks;
  while (clients.size() < kClientCount) {
    clients.push_back(send_request(request));
    ASSERT_THAT(read_until(clients.back(), "\r\n\r\n"), StartsWith("HTTP/1.1 101"));
  }
  ASSERT_THAT(exchange_message(clients.back()), EndsWith("ping"));
  EXPECT_LT(mallinfo2().uordblks, heap_size + kClientCount * WebServer::kMaxRequestSize);
}

}  // namespace
}  // namespace mpdgram::console
