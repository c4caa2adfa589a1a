#include "daemon/virtual_host.h"

#include "base/address_checks.h"
#include "base/error.h"
#include "runtime/io/event_sources.h"

namespace mpdgram::daemon {
namespace {

std::size_t get_charge(const VirtualDatagram& datagram) {
  return datagram.text.size() < 200 ? 832 : 2304;
}

constexpr std::size_t kMaxUdpPayloadSize = 65'507;

VirtualApplication* find_application(VirtualNetwork& network, const SocketAddress& source,
                                     const SocketAddress& destination) {
  const auto member = network.members.find(source);
  const auto entry =
      network.applications.find(member == network.members.end() ? destination : member->second);
  return entry == network.applications.end() ? nullptr : &entry->second;
}

}  // namespace

void VirtualApplication::push_datagram(VirtualDatagram datagram) {
  if (queue_size_ > 0 && queue_size_ + get_charge(datagram) > buffer_size) {
    ++drop_count;
    return;
  }
  queue_size_ += get_charge(datagram);
  datagrams_.push_back(std::move(datagram));
}

std::optional<VirtualDatagram> VirtualApplication::read_datagram() {
  if (datagrams_.empty()) {
    return std::nullopt;
  }
  reader_count_ = (reader_count_ == 0 ? datagrams_.size() : reader_count_) - 1;
  VirtualDatagram datagram = std::move(datagrams_.front());
  datagrams_.pop_front();
  read_size_ += get_charge(datagram);
  if (reader_count_ == 0 || read_size_ >= buffer_size / 4) {
    queue_size_ -= std::exchange(read_size_, 0);
  }
  return datagram;
}

class VirtualSocket final : public ChannelSocket {
 public:
  VirtualSocket(VirtualNetwork& network, const ChannelHost& host, const SocketAddress& address,
                std::uint64_t token)
      : network_(network), host_(host), address_(address), token_(token) {
    network.sockets.insert(this);
  }
  VirtualSocket(const VirtualSocket&) = delete;
  VirtualSocket& operator=(const VirtualSocket&) = delete;
  ~VirtualSocket() override { network_.sockets.erase(this); }

  [[nodiscard]] const SocketAddress& get_local_address() const override { return address_; }
  Result<void> connect(const SocketAddress& remote) override {
    remote_ = remote;
    return {};
  }
  std::pair<std::span<const ReceivedPacket>, bool> receive() override {
    constexpr std::size_t kCapacity = 4;
    received_.clear();
    packets_.clear();
    for (; !queue_.empty() && received_.size() < kCapacity; queue_.pop_front()) {
      VirtualDatagram& datagram = received_.emplace_back(std::move(queue_.front()));
      packets_.push_back({.route = {.remote = datagram.source},
                          .bytes = std::as_writable_bytes(std::span{datagram.text})});
      packets_.back().arrival_time = datagram.arrival_time;
    }
    return {packets_, packets_.size() == kCapacity};
  }
  [[nodiscard]] std::uint64_t get_receive_drop_count() const override { return 0; }
  void update_empty_time() override {}

  int send_segments(std::span<const Payload> segments, const io::SegmentOptions& options) override {
    network_.now += std::exchange(network_.next_send_delay, {});
    ++network_.send_call_count;
    if (std::ranges::any_of(segments,
                            [](Payload segment) { return segment.size() > kMaxUdpPayloadSize; })) {
      return EMSGSIZE;
    }
    const SocketAddress destination = remote_.value_or(options.destination);
    for (const Payload segment : network_.is_discarding ? segments.first(0) : segments) {
      if (auto* const application = find_application(network_, address_, destination)) {
        application->push_datagram({to_text(segment), address_, network_.now});
      } else if (io::is_loopback(destination)) {
        ++error_count_;
      } else if (network_.now >= network_.remote_error_time + 1s) {
        network_.remote_error_time = network_.now;
        ++error_count_;
      }
      if (network_.next_send_error != 0) {
        break;
      }
    }
    return std::exchange(network_.next_send_error, 0);
  }
  std::size_t take_icmp_errors(const SocketAddress& /*destination*/) override {
    return std::exchange(error_count_, 0);
  }

  [[nodiscard]] bool has_address(const SocketAddress& address) const {
    return address.port == address_.port &&
           (address.ip == address_.ip || is_wildcard(address_) || is_wildcard(address));
  }
  void push_datagram(VirtualDatagram datagram) {
    if (remote_.value_or(datagram.source) == datagram.source) {
      queue_.push_back(std::move(datagram));
    }
  }
  void append_token(const ChannelHost& host, std::vector<std::uint64_t>& tokens) const {
    if (&host == &host_ && (!queue_.empty() || error_count_ > 0)) {
      tokens.push_back(token_);
    }
  }

 private:
  VirtualNetwork& network_;
  const ChannelHost& host_;
  SocketAddress address_;
  std::uint64_t token_;
  std::optional<SocketAddress> remote_;
  std::deque<VirtualDatagram> queue_;
  std::deque<VirtualDatagram> received_;
  std::vector<ReceivedPacket> packets_;
  std::size_t error_count_ = 0;
};

namespace {

class VirtualHost final : public ChannelHost, public SocketInspector {
 public:
  explicit VirtualHost(VirtualNetwork& network) : network_(network) {}

  TimePoint get_time() override { return network_.now; }
  [[nodiscard]] std::uint64_t get_clock_id() const override { return VirtualNetwork::kClockId; }
  std::uint32_t draw_secret() override {
    network_.random_state = network_.random_state * 6364136223846793005 + 1442695040888963407;
    return static_cast<std::uint32_t>(network_.random_state >> 32U);
  }
  [[nodiscard]] int get_descriptor() const override { return notifier_.get_descriptor(); }
  std::span<const std::uint64_t> poll_tokens() override {
    tokens_.assign(network_.now >= expiry_ ? 1 : 0, kTimerToken);
    for (const VirtualSocket* socket : network_.sockets) {
      socket->append_token(*this, tokens_);
    }
    std::ranges::sort(tokens_);
    return tokens_;
  }
  void set_timer(TimePoint expiry) override { expiry_ = expiry; }

  Result<std::unique_ptr<ChannelSocket>> open_socket(const io::UdpSocketOptions& options,
                                                     std::uint64_t token) override {
    SocketAddress address = options.local_address;
    address.port = address.port == 0 ? 40'000 : address.port;
    if (std::ranges::any_of(network_.sockets,
                            [&](const auto* socket) { return socket->has_address(address); })) {
      return make_error(ErrorCode::address_in_use, "in use");
    }
    return std::make_unique<VirtualSocket>(network_, *this, address, token);
  }
  Result<std::unique_ptr<ChannelSocket>> open_receipt_socket(const SocketAddress& address,
                                                             std::uint32_t /*secret*/,
                                                             std::uint64_t token) override {
    return open_socket({.local_address = address}, token);
  }
  bool has_address(const SocketAddress& address) override { return io::is_loopback(address); }
  std::optional<SocketAddress> find_route_source(const SocketAddress& destination) override {
    return SocketAddress{.family = destination.family};
  }
  SocketInspector& get_inspector() override { return *this; }
  bool is_announced(std::uint32_t inode) override {
    return std::ranges::any_of(network_.applications, [&](const auto& entry) {
      return entry.second.is_announced && entry.second.get_sample().inode == inode;
    });
  }

  std::optional<SocketSample> find_socket(const SocketAddress& source,
                                          const SocketAddress& destination,
                                          Duration /*max_age*/) override {
    ++network_.sample_count;
    const VirtualApplication* const application = find_application(network_, source, destination);
    if (application == nullptr) {
      return std::nullopt;
    }
    SocketSample sample = application->get_sample();
    if (!network_.has_udp_diag) {
      // Like ProcfsInspector, which cannot tell which member of a group a flow reaches.
      sample = network_.applications.at(destination).get_sample();
      for (const auto& [address, member_address] : network_.members) {
        sample.queue_size = std::min(
            sample.queue_size, network_.applications.at(member_address).get_sample().queue_size);
      }
      sample.max_queue_size.reset();
    }
    return sample;
  }
  [[nodiscard]] Duration get_sample_interval() const override {
    return kMinSampleInterval + (network_.has_udp_diag ? 0ms : 2ms);
  }

 private:
  VirtualNetwork& network_;
  io::Notifier notifier_ = io::Notifier::open().value();  ///< Never readable.
  TimePoint expiry_ = kNever;
  std::vector<std::uint64_t> tokens_;
};

}  // namespace

std::unique_ptr<ChannelHost> VirtualNetwork::open_host() {
  return std::make_unique<VirtualHost>(*this);
}

void VirtualNetwork::send_to_daemon(const SocketAddress& source, const SocketAddress& destination,
                                    std::string text) {
  const auto socket = std::ranges::find_if(
      sockets, [&](const VirtualSocket* candidate) { return candidate->has_address(destination); });
  if (socket != sockets.end()) {
    (*socket)->push_datagram({std::move(text), source, now});
  }
}

}  // namespace mpdgram::daemon
