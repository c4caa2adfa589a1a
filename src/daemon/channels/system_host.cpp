#include <linux/filter.h>
#include <netinet/udp.h>

#include "base/error.h"
#include "base/receipt_format.h"
#include "daemon/channels/channel_host.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/io/clock_id.h"
#include "runtime/io/event_sources.h"
#include "runtime/io/poller.h"
#include "runtime/program/announcement_address.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kMaxUdpPayloadSize = 65535;
constexpr std::size_t kReceiveCallCapacity = 4;
constexpr int kReceiptBufferSize = 4 << 20;

class SystemSocket final : public ChannelSocket {
 public:
  SystemSocket(io::UdpSocket socket, io::PollerRegistration registration, io::ReceiveBatch& batch)
      : socket_(std::move(socket)), registration_(std::move(registration)), batch_(batch) {}

  [[nodiscard]] const SocketAddress& get_local_address() const override {
    return socket_.get_local_address();
  }
  Result<void> connect(const SocketAddress& remote) override {
    socket_.disconnect();
    return socket_.connect(remote);
  }
  std::pair<std::span<const ReceivedPacket>, bool> receive() override {
    const auto packets = socket_.receive(batch_);
    return {packets, batch_.is_full()};
  }
  [[nodiscard]] std::uint64_t get_receive_drop_count() const override {
    return socket_.get_receive_drop_count();
  }
  void update_empty_time() override { socket_.update_empty_time(); }
  int send_segments(std::span<const std::span<const std::byte>> segments,
                    const io::SegmentOptions& options) override {
    return socket_.send_segments(segments, options);
  }
  std::size_t take_icmp_errors(const SocketAddress& destination) override {
    std::size_t count = 0;
    while (const auto error = socket_.poll_error({})) {
      // "Packet too big" only adjusts the fragments.
      count +=
          !error->is_local && error->error_number != EMSGSIZE && error->destination == destination
              ? 1
              : 0;
    }
    return count;
  }

 private:
  io::UdpSocket socket_;
  io::PollerRegistration registration_;
  io::ReceiveBatch& batch_;
};

Result<void> attach_secret_filter(const io::UdpSocket& socket, std::uint32_t secret) {
  std::array<sock_filter, 4> instructions{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(udphdr) + receipts::kReceiptHeaderSize),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, secret, 0, 1), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
       BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program,
                 sizeof(program)) != 0) {
    return io::make_system_error("cannot attach a filter to the receipt socket");
  }
  return {};
}

class SystemHost final : public ChannelHost {
 public:
  SystemHost(io::Poller poller, io::Timer timer, std::unique_ptr<SocketInspector> inspector)
      : poller_(std::move(poller)), timer_(std::move(timer)), inspector_(std::move(inspector)) {}

  TimePoint get_time() override { return io::read_host_time(); }
  [[nodiscard]] std::uint64_t get_clock_id() const override { return clock_id_; }
  std::uint32_t draw_secret() override {
    if (secret_count_ % secrets_.size() == 0) {
      driver::SystemRandomSource{}.fill_bytes(std::as_writable_bytes(std::span{secrets_}));
    }
    return secrets_[secret_count_++ % secrets_.size()];
  }

  [[nodiscard]] int get_descriptor() const override { return poller_.get_descriptor(); }
  std::span<const std::uint64_t> poll_tokens() override { return poller_.wait_for_events({}); }
  void set_timer(TimePoint expiry) override { timer_.set_expiry(get_time(), expiry); }

  Result<std::unique_ptr<ChannelSocket>> open_socket(const io::UdpSocketOptions& options,
                                                     std::uint64_t token) override {
    return io::UdpSocket::open(options).and_then(
        [&](io::UdpSocket socket) { return add_socket(std::move(socket), token, payload_batch_); });
  }
  Result<std::unique_ptr<ChannelSocket>> open_receipt_socket(const SocketAddress& address,
                                                             std::uint32_t secret,
                                                             std::uint64_t token) override {
    return io::UdpSocket::open({.local_address = address,
                                .receive_buffer_size = kReceiptBufferSize,
                                .arrival_bias = io::ArrivalBias::later})
        .and_then([&](io::UdpSocket socket) {
          return attach_secret_filter(socket, secret).and_then([&] {
            return add_socket(std::move(socket), token, receipt_batch_);
          });
        });
  }

  bool has_address(const SocketAddress& address) override {
    // With net.ipv4.ip_nonlocal_bind, only connect fails for another host's address.
    return io::is_loopback(address) ||
           io::UdpSocket::open({.local_address = {address.ip, 0, address.family}})
               .and_then([&](io::UdpSocket socket) { return socket.connect(address); })
               .has_value();
  }
  std::optional<SocketAddress> find_route_source(const SocketAddress& destination) override {
    if (io::is_loopback(destination)) {
      return SocketAddress{destination.ip, 0, destination.family};
    }
    auto probe = io::UdpSocket::open({.local_address = {.family = destination.family}});
    io::NativeAddress source{};
    socklen_t size = sizeof(source);
    if (!probe || !probe->connect(destination) ||
        getsockname(probe->get_descriptor(), &source.generic, &size) != 0) {
      return std::nullopt;
    }
    return SocketAddress{io::from_native_address(source).ip, 0, destination.family};
  }
  SocketInspector& get_inspector() override { return *inspector_; }
  bool is_announced(std::uint32_t inode) override {
    const io::FileDescriptor probe{socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
    for (int index = 0; index < program::kMaxAnnouncementCount; ++index) {
      const program::AnnouncementAddress address{inode, index};
      if (connect(probe.get(), address.get_name(), address.get_size()) == 0) {
        return true;
      }
    }
    return false;
  }

 private:
  Result<std::unique_ptr<ChannelSocket>> add_socket(io::UdpSocket socket, std::uint64_t token,
                                                    io::ReceiveBatch& batch) {
    return poller_.register_descriptor(socket.get_descriptor(), token)
        .map([&](io::PollerRegistration registration) -> std::unique_ptr<ChannelSocket> {
          return std::make_unique<SystemSocket>(std::move(socket), std::move(registration), batch);
        });
  }

  io::Poller poller_;
  io::Timer timer_;
  std::unique_ptr<SocketInspector> inspector_;
  std::uint64_t clock_id_ = io::read_clock_id();
  std::array<std::uint32_t, 256> secrets_{};
  std::size_t secret_count_ = 0;
  io::ReceiveBatch payload_batch_{kReceiveCallCapacity, kMaxUdpPayloadSize};
  io::ReceiveBatch receipt_batch_;
};

}  // namespace

Result<std::unique_ptr<ChannelHost>> open_system_host() {
  io::has_segmentation();  // Its probe must not delay a batch whose age is already in its header.
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  auto inspector = open_socket_inspector();
  return check_all(poller, timer, inspector)
      .and_then(
          [&] { return poller->add_descriptor(timer->get_descriptor(), ChannelHost::kTimerToken); })
      .map([&]() -> std::unique_ptr<ChannelHost> {
        return std::make_unique<SystemHost>(std::move(*poller), std::move(*timer),
                                            std::move(*inspector));
      });
}

}  // namespace mpdgram::daemon
