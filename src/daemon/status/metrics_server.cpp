#include "daemon/status/metrics_server.h"

#include <netinet/tcp.h>

#include <absl/strings/ascii.h>
#include <boost/beast/zlib/deflate_stream.hpp>
#include <boost/crc.hpp>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "runtime/io/native_address.h"

namespace mpdgram::daemon {
namespace {

/// These descriptors are part of a gateway's reserve.
constexpr std::size_t kMaxMetricsConnectionCount = 8;
/// For this long, the kernel keeps a connection that has sent nothing out of the accept queue.
constexpr int kAcceptDeferralSeconds = 10;

/// Returns `text` in the format of RFC 1952.
std::string compress_gzip(std::string_view text) {
  namespace zlib = boost::beast::zlib;
  constexpr std::string_view kHeader{"\x1f\x8b\x08\0\0\0\0\0\0\x03", 10};
  zlib::deflate_stream stream;
  std::string output{kHeader};
  output.resize(kHeader.size() + stream.upper_bound(text.size()));
  zlib::z_params buffers{.next_in = text.data(),
                         .avail_in = text.size(),
                         .next_out = output.data() + kHeader.size(),
                         .avail_out = output.size() - kHeader.size()};
  boost::beast::error_code end_of_stream;  // With upper_bound, no other result is possible.
  stream.write(buffers, zlib::Flush::finish, end_of_stream);
  output.resize(kHeader.size() + buffers.total_out);
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  for (const std::size_t field : {std::size_t{checksum.checksum()}, text.size()}) {
    for (unsigned shift = 0; shift < 32; shift += 8) {
      output.push_back(static_cast<char>(field >> shift));
    }
  }
  return output;
}

bool accepts_gzip(std::string_view head) {
  const std::string text = absl::AsciiStrToLower(std::string{head});
  const std::size_t start = text.find("\naccept-encoding:");
  return start != std::string::npos && text.find("gzip", start) < text.find('\n', start + 1);
}

std::string format_http_response(std::string_view status, std::string_view headers = {},
                                 std::string_view body = {}) {
  return fmt::format("HTTP/1.1 {}\r\n{}Content-Length: {}\r\nConnection: close\r\n\r\n{}", status,
                     headers, body.size(), body);
}

std::optional<std::string> answer_http_request(const std::function<std::string()>& format_metrics,
                                               std::string_view request) {
  const std::size_t head_size = std::min(request.find("\n\r\n"), request.find("\n\n"));
  if (head_size == std::string_view::npos) {
    return std::nullopt;
  }
  if (!request.starts_with("GET ")) {
    return format_http_response("405 Method Not Allowed", "Allow: GET\r\n");
  }
  if (!request.starts_with("GET /metrics ") && !request.starts_with("GET /metrics?")) {
    return format_http_response("404 Not Found");
  }
  std::string headers = "Content-Type: text/plain; version=0.0.4; charset=utf-8\r\n";
  std::string body = format_metrics();
  if (accepts_gzip(request.substr(0, head_size))) {
    headers += "Content-Encoding: gzip\r\n";
    body = compress_gzip(body);
  }
  return format_http_response("200 OK", headers, body);
}

}  // namespace

Result<std::unique_ptr<ResponseServer>> open_metrics_server(
    const SocketAddress& address, std::function<std::string()> format_metrics) {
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
      std::bind_front(answer_http_request, std::move(format_metrics)), kMaxMetricsConnectionCount});
}

}  // namespace mpdgram::daemon
