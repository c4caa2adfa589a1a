#pragma once

#include <fmt/format.h>

#include "daemon/channels/udp_egress.h"
#include "daemon/channels/udp_port.h"
#include "daemon/ports/port_token.h"
#include "daemon/virtual_host.h"

namespace mpdgram::daemon {

using testing::Each;

inline SocketAddress make_address(std::string_view ip_address, std::uint16_t port) {
  SocketAddress address = parse_ip_address(ip_address).value();
  address.port = port;
  return address;
}

inline const SocketAddress kApplicationAddress = make_address("127.0.0.1", 6000);
inline const SocketAddress kRemoteAddress = make_address("192.0.2.1", 6000);

/// Records what UDP channels do with the transport.
class MockTransport : public PeerSender, public api::ForwardingReceiver {
 public:
  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    if (refusal_reason) {
      return tl::unexpected{Refusal{*refusal_reason}};
    }
    accepted_token = options.token;
    batch_size = batch.size();
    std::ranges::transform(batch, std::back_inserter(sent_texts), to_text);
    return SendId{sent_texts.size() - batch.size()};
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override { return {}; }
  std::optional<TakenDatagram> take_datagram() override { return std::nullopt; }
  void settle_datagram(const DeliveryId& id, Disposition disposition) override {
    EXPECT_EQ(std::exchange(dispositions.at(id.sequence), disposition), std::nullopt);
  }
  void release_datagram(const DeliveryId& /*id*/, endpoint::ReadResult /*result*/) override {
    ++release_count;
  }

  /// Returns a delivery with the next sequence number. Its payload refers to `text`.
  Delivery make_delivery(std::string_view text, TimePoint capture_time, Duration lifetime) {
    const SequenceNumber sequence = dispositions.size();
    dispositions.emplace_back();
    return {.sequence = sequence,
            .capture_time = capture_time,
            .deadline = capture_time + lifetime,
            .payload = to_payload(text),
            .receipt = {*this, {.sequence = sequence}}};
  }

  std::optional<RefusalReason> refusal_reason;
  std::vector<std::string> sent_texts;
  SendToken accepted_token = 0;
  std::size_t batch_size = 0;
  std::size_t release_count = 0;
  std::vector<std::optional<Disposition>> dispositions;  ///< By sequence number.
};

/// Runs a channel with `config` in virtual time. Robot N is named "rN", and is on worker N modulo
/// the number of workers.
class ChannelFixture : public FileTest, public MockTransport {
 protected:
  ChannelFixture() { network.applications[kApplicationAddress]; }

  /// With a `worker_count` of 0, the daemon is a robot, and otherwise a gateway.
  void open_workers(std::size_t worker_count = 0) {
    for (std::size_t index = 0; index < std::max<std::size_t>(worker_count, 1); ++index) {
      Worker& worker = workers.emplace_back(
          *this, worker_count == 0 ? PortSet::Peers::single : PortSet::Peers::many);
      auto host = network.open_host();
      worker.host = host.get();
      ASSERT_EQ(get_error(add_udp_port(worker.ports, {&config, 1},
                                       worker_count == 0 ? nullptr : &shared, std::move(host))),
                "");
    }
  }

  /// Opens the workers, shows them that the application reads promptly, and returns r0's address.
  SocketAddress open_channel(std::size_t worker_count = 0) {
    open_workers(worker_count);
    SocketAddress address;
    for (int count = 0; count < 10; ++count) {
      write_datagram("first");
      const VirtualDatagram datagram = get_application().read_datagram().value();
      address = datagram.source;
      if (requires_receipts(config)) {
        send_receipt(datagram);
      }
      run_for(20ms);
    }
    dispositions.clear();
    release_count = 0;
    return address;
  }

  [[nodiscard]] PortSet& get_ports(std::size_t robot_index = 0) {
    return workers[robot_index % workers.size()].ports;
  }
  [[nodiscard]] VirtualApplication& get_application() {
    return network.applications.at(config.forward.value_or(kApplicationAddress));
  }

  /// Passes a datagram to the daemon, which may keep it for a batch.
  void append_datagram(std::string_view text, std::size_t robot_index = 0, Duration age = {}) {
    Delivery delivery = make_delivery(text, network.now - age, lifetime);
    delivery.peer = static_cast<PeerId>(robot_index);
    get_ports(robot_index).write_delivery(delivery, fmt::format("r{}", robot_index));
  }
  void write_datagram(std::string_view text, std::size_t robot_index = 0, Duration age = {}) {
    append_datagram(text, robot_index, age);
    get_ports(robot_index).flush();
  }

  /// Lets the workers handle their sockets and timers in steps of 1 ms.
  void run_for(Duration duration) {
    for (const TimePoint end_time = network.now + duration; network.now < end_time;) {
      network.now += 1ms;
      for (Worker& worker : workers) {
        worker.ports.flush();
        while (!worker.host->poll_tokens().empty()) {
          worker.ports.handle_readable(0);
        }
      }
    }
  }

  void send_request(const SocketAddress& address, std::string text) {
    network.send_to_daemon(config.forward.value_or(kApplicationAddress), address, std::move(text));
    run_for(2ms);
  }

  [[nodiscard]] static receipts::Header get_header(const VirtualDatagram& datagram) {
    return receipts::decode_header(to_payload(datagram.text)).value();
  }
  [[nodiscard]] static std::string encode_receipt(
      const receipts::Token& token, receipts::ReceiptType type = receipts::ReceiptType::read) {
    std::array<std::byte, receipts::kMaxReceiptSize> buffer{};
    return to_text(receipts::encode_receipt(type, {&token, 1}, buffer));
  }
  void send_to_receipt_port(const VirtualDatagram& datagram, std::string text) {
    SocketAddress destination = datagram.source;
    destination.port = get_header(datagram).receipt_port.value();
    network.send_to_daemon(*config.forward, destination, std::move(text));
  }
  void send_receipt(const VirtualDatagram& datagram,
                    receipts::ReceiptType type = receipts::ReceiptType::read) {
    send_to_receipt_port(datagram, encode_receipt(get_header(datagram).token, type));
  }

  std::vector<std::string> read_texts() {
    std::vector<std::string> texts;
    while (const auto datagram = get_application().read_datagram()) {
      texts.push_back(datagram->text);
    }
    return texts;
  }

  /// Another process sends to the application until its socket drops a datagram.
  void fill_application() {
    for (const auto count = get_application().drop_count; get_application().drop_count == count;) {
      get_application().push_datagram({"other"});
    }
  }

  [[nodiscard]] std::uint64_t get_drop_count(ChannelDropReason reason,
                                             std::size_t robot_index = 0) {
    const auto counters = get_ports(robot_index).copy_counters(static_cast<PeerId>(robot_index));
    return counters.dropped[static_cast<std::size_t>(reason)];
  }

  static std::string encode_notice(const HeaderRecord& record) {
    return to_text(HeaderEncoder{}.encode_record(record, 0, "r0"));
  }
  static std::string encode_refusal(std::string_view reason, std::uint64_t count,
                                    std::uint64_t total_count) {
    return encode_notice({.type = RecordType::refused,
                          .count = count,
                          .sequence = total_count,
                          .payload = to_payload(reason)});
  }

  struct Worker {
    Worker(PeerSender& sender, PortSet::Peers peers) : ports(sender, poller, peers) {}

    io::Poller poller = io::Poller::open().value();
    PortSet ports;
    ChannelHost* host = nullptr;
  };

  VirtualNetwork network;
  ChannelConfig config{.forward = kApplicationAddress};
  Duration lifetime = kDefaultLifetime;
  SharedChannelState shared{get_directory()};
  std::deque<Worker> workers;
};

}  // namespace mpdgram::daemon
