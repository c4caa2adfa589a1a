#pragma once

#include "daemon/ports/port_set.h"
#include "daemon/ports/port_token.h"
#include "takeover/host.h"

namespace mpdgram::daemon {

/// Connects takeover logic to a worker's applications, counters and standard error.
class PortHost : public takeover::Host {
 public:
  /// `counters` receives the drops of the takeover logic itself.
  PortHost(PortSet& ports, ChannelCounters& counters) : ports_(ports), counters_(counters) {}

  [[nodiscard]] ChannelSet get_read_channels(PeerId peer) const override {
    return ports_.get_read_channels(peer);
  }
  [[nodiscard]] std::uint64_t get_reader_version() const override {
    return ports_.get_reader_version();
  }
  [[nodiscard]] ChannelSet take_new_readers(PeerId peer) override {
    return ports_.take_new_readers(peer);
  }
  [[nodiscard]] SendId get_logged_send_id(SendToken token, SendId send_id) const override {
    return make_logged_send_id(token, send_id);
  }
  void write_delivery(const Delivery& delivery, std::string_view sender_name) override {
    ports_.write_delivery(delivery, sender_name);
  }
  void write_event(const Event& event, std::string_view peer_name) override {
    ports_.handle_event(event, peer_name);
  }
  void count_drops(takeover::HostDropReason reason, std::uint64_t count) override;
  void write_log(takeover::LogLevel level, const LogStatement& statement,
                 fmt::format_args arguments) override;

 private:
  PortSet& ports_;
  ChannelCounters& counters_;
};

}  // namespace mpdgram::daemon
