#include "daemon/status/metrics_server.h"

#include <netinet/tcp.h>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "runtime/io/native_address.h"

namespace mpdgram::daemon {
namespace {

/// These descriptors are part of a gateway's reserve.
constexpr std::size_t kMaxMetricsConnectionCount = 8;
/// For this long, the kernel keeps a connection that has sent nothing out of the accept queue.
constexpr int kAcceptDeferralSeconds = 10;

}  // namespace

Result<std::unique_ptr<ResponseServer>> open_metrics_server(const SocketAddress& address,
                                                            MetricsPages pages) {
  io::NativeAddress native = io::to_native_address(address);
  socklen_t size = native.get_size();
  const auto listener = std::make_shared<const io::FileDescriptor>(
      socket(native.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int descriptor = listener->get();
  const auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(IPPROTO_TCP, TCP_DEFER_ACCEPT, kAcceptDeferralSeconds);
  if (bind(descriptor, &native.generic, size) != 0 || listen(descriptor, SOMAXCONN) != 0 ||
      getsockname(descriptor, &native.generic, &size) != 0) {
    return make_error(
        "cannot serve metrics at {}: the TCP port is in use or not permitted, or the "
        "address is not local",
        to_string(address));
  }
  log_message(LogLevel::info, "metrics at http://{}/metrics",
              to_string(io::from_native_address(native)));
  return std::make_unique<ResponseServer>(ResponseServer::Config{
      descriptor,
      [listener] {
        return io::FileDescriptor{
            accept4(listener->get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
      },
      std::bind_front(answer_http_request, std::move(pages)), kMaxMetricsConnectionCount});
}

}  // namespace mpdgram::daemon
