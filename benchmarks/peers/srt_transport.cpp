#include <srt/srt.h>

#include "peer_transports.h"
#include "runtime/io/native_address.h"

namespace mpdgram::bench {
namespace {

int check_result(int result) {
  if (result == SRT_ERROR) {
    throw std::runtime_error{std::string{"libsrt: "} + srt_getlasterror_str()};
  }
  return result;
}

void set_option(SRTSOCKET socket, SRT_SOCKOPT option, int value) {
  check_result(srt_setsockflag(socket, option, &value, sizeof(value)));
}

/// Returns an encrypted socket in live mode. It stays open until the process is killed.
SRTSOCKET open_socket(bool has_deadlines) {
  srt_setloglevel(LOG_CRIT);
  const SRTSOCKET socket = check_result(srt_create_socket());
  set_option(socket, SRTO_LATENCY, kPeerLatencyMilliseconds);
  set_option(socket, SRTO_TSBPDMODE, static_cast<int>(has_deadlines));
  set_option(socket, SRTO_TLPKTDROP, static_cast<int>(has_deadlines));
  set_option(socket, SRTO_PBKEYLEN, 32);
  check_result(
      srt_setsockflag(socket, SRTO_PASSPHRASE, kPeerPassphrase.data(), kPeerPassphrase.size()));
  return socket;
}

class SrtSender final : public Sender {
 public:
  SrtSender(SRTSOCKET socket, const SocketAddress& address) : socket_(socket) {
    const io::NativeAddress native = io::to_native_address(address);
    check_result(srt_connect(socket_, &native.generic, native.get_size()));
    set_option(socket_, SRTO_SNDSYN, 0);
  }

  bool poll_connection() override { return true; }
  void send_datagram(Payload payload) override {
    srt_send(socket_, reinterpret_cast<const char*>(payload.data()), payload.size());
  }

 private:
  SRTSOCKET socket_;
};

class SrtReceiver final : public Receiver {
 public:
  explicit SrtReceiver(SRTSOCKET listener) : listener_(listener) {
    const io::NativeAddress native = io::to_native_address(kLoopback);
    set_option(listener_, SRTO_RCVSYN, 0);
    check_result(srt_bind(listener_, &native.generic, native.get_size()));
    check_result(srt_listen(listener_, SOMAXCONN));
    add_socket(listener_);
  }

  [[nodiscard]] SocketAddress get_address() const override {
    io::NativeAddress native{};
    int size = sizeof(native);
    check_result(srt_getsockname(listener_, &native.generic, &size));
    return io::from_native_address(native);
  }

  void receive_datagrams(DeliveryRecorder& recorder) override {
    const int count =
        srt_epoll_uwait(poller_, events_.data(), events_.size(), kReceiveTimeout.count());
    for (const SRT_EPOLL_EVENT& event : std::span{events_}.first(std::max(count, 0))) {
      if (event.fd == listener_) {
        add_socket(srt_accept(listener_, nullptr, nullptr));
      } else if (const int size = srt_recv(event.fd, buffer_.data(), buffer_.size()); size > 0) {
        recorder.record_delivery(std::as_bytes(std::span{buffer_}.first(size)));
      }
    }
  }

 private:
  void add_socket(SRTSOCKET socket) const {
    const int event_mask = SRT_EPOLL_IN;
    srt_epoll_add_usock(poller_, socket, &event_mask);
  }

  SRTSOCKET listener_;
  int poller_ = check_result(srt_epoll_create());
  std::array<SRT_EPOLL_EVENT, 1024> events_{};
  std::array<char, SRT_LIVE_MAX_PLSIZE> buffer_{};
};

template <bool HasDeadlines>
class SrtTransport final : public Transport {
 public:
  Receivers open_receivers(const std::filesystem::path& /*state_directory*/) override {
    Receivers receivers;
    receivers.push_back(std::make_unique<SrtReceiver>(open_socket(HasDeadlines)));
    return receivers;
  }
  std::unique_ptr<Sender> open_sender(const SenderConfig& config) override {
    return std::make_unique<SrtSender>(open_socket(HasDeadlines), config.gateway_address);
  }
};

}  // namespace

std::unique_ptr<Transport> make_srt_transport(const LoadConfig& /*config*/) {
  return std::make_unique<SrtTransport<true>>();
}

std::unique_ptr<Transport> make_untimed_srt_transport(const LoadConfig& /*config*/) {
  return std::make_unique<SrtTransport<false>>();
}

}  // namespace mpdgram::bench
