#pragma once

// The applications that drive an endpoint of the C++ API, whether it is a library's or a client.

#include "lab/bench/transport.h"
#include "runtime/io/poller.h"

namespace mpdgram::bench {

/// `SendingEndpoint` is Robot or Client.
template <typename SendingEndpoint>
class EndpointSender : public Sender {
 public:
  explicit EndpointSender(std::unique_ptr<SendingEndpoint> endpoint)
      : endpoint_(std::move(endpoint)) {}

  [[nodiscard]] int get_descriptor() const override { return endpoint_->get_descriptor(); }
  void process_input() override {
    endpoint_->process();
    while (const auto event = endpoint_->poll_event()) {
      is_connected_ |= std::holds_alternative<Connected>(event->detail);
    }
  }
  bool poll_connection() override { return is_connected_; }
  void send_datagram(Payload payload) override { static_cast<void>(endpoint_->send(payload)); }

 protected:
  [[nodiscard]] SendingEndpoint& get_endpoint() { return *endpoint_; }

 private:
  std::unique_ptr<SendingEndpoint> endpoint_;
  bool is_connected_ = false;
};

class EndpointReceiver final : public Receiver {
 public:
  EndpointReceiver(std::unique_ptr<Endpoint> gateway, const SocketAddress& address)
      : gateway_(std::move(gateway)), address_(address) {}

  [[nodiscard]] SocketAddress get_address() const override { return address_; }

  void receive_datagrams(DeliveryRecorder& recorder) override {
    io::wait_until_readable(gateway_->get_descriptor(), kReceiveTimeout);
    gateway_->process();
    while (const auto datagram = gateway_->receive()) {
      recorder.record_delivery(datagram->payload);
    }
    while (gateway_->poll_event()) {
    }
  }

  PacketCounters get_counters() override {
    const Statistics statistics = gateway_->get_statistics();
    PacketCounters counters{.dropped_by_socket = statistics.socket_receive_drops};
    for (const ConnectionStatistics& connection : statistics.connections) {
      for (const PathStatistics& path : connection.paths) {
        counters.received += path.packets_received;
        counters.sent += path.packets_sent;
      }
    }
    return counters;
  }

 private:
  std::unique_ptr<Endpoint> gateway_;
  SocketAddress address_;
};

}  // namespace mpdgram::bench
