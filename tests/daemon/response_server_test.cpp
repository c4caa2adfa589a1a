#include "daemon/status/response_server.h"

#include <sys/socket.h>

#include <atomic>

#include "daemon/status/status_socket.h"
#include "daemon/support.h"
#include "runtime/io/clock.h"
#include "runtime/io/poller.h"
#include "runtime/io/unix_socket.h"

namespace mpdgram::daemon {
namespace {

class ResponseServerTest : public testing::Test {
 protected:
  [[nodiscard]] io::FileDescriptor connect_client() const {
    return io::connect_to_path(directory.get_path() / "status.sock", "connect").value();
  }

  TemporaryDirectory directory;
};

TEST_F(ResponseServerTest, ClientsThatDoNotReadDelayNoStatusBeyondItsTimeout) {
  std::string document(std::size_t{4} << 20U, 'x');
  const auto server = open_status_server(directory.get_path(), [&] { return document; }).value();
  std::vector<io::FileDescriptor> stalled_clients;
  std::generate_n(std::back_inserter(stalled_clients), 7, [this] { return connect_client(); });

  EXPECT_EQ(fetch_status(directory.get_path()).value_or("").size(), document.size());
}

TEST_F(ResponseServerTest, RetriesFailedAcceptAfterInterval) {
  const auto listener = io::listen_at_path(directory.get_path() / "status.sock").value();
  std::atomic<int> remaining_failure_count = 4;
  const auto accept_connection = [&] {
    return --remaining_failure_count >= 0 ? io::FileDescriptor{} : listener.accept_connection();
  };
  const ResponseServer server{{listener.get_descriptor(), accept_connection,
                               [](std::string_view /*request*/) { return "document"; }}};
  const TimePoint start_time = io::read_host_time();

  EXPECT_EQ(fetch_status(directory.get_path()).value_or(""), "document");
  EXPECT_GE(io::read_host_time() - start_time, 100ms);
}

}  // namespace
}  // namespace mpdgram::daemon
