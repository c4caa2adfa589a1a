#pragma once

#include <optional>
#include <string>

#include "daemon/channels/channel_header.h"
#include "daemon/channels/egress_tracker.h"
#include "daemon/channels/port_set.h"
#include "daemon/channels/refusal_log.h"
#include "daemon/config/config.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

/// What the channels of one peer share. It outlives them.
struct ChannelContext {
  PeerId peer{};
  std::string peer_name;
  PortSet& ports;
  ChannelCounters& counters;
  EgressTracker& tracker;
  HeaderEncoder& encoder;
  RefusalLog& refusal_log;
  bool& has_notices;  ///< Set if a channel may need UdpEgress::write_pending_notices.
};

/// The direction of a UDP channel towards the application.
class UdpEgress {
 public:
  UdpEgress(ChannelContext& context, const ChannelConfig& config, io::UdpSocket& socket)
      : context_(context), config_(config), socket_(socket) {}
  UdpEgress(const UdpEgress&) = delete;
  UdpEgress& operator=(const UdpEgress&) = delete;
  ~UdpEgress();

  /// Without `config.listen`, also connects the socket to `destination`.
  void set_destination(const SocketAddress& destination);
  /// Sends from the IP address to which the destination has sent, since an application may have
  /// connected to it. `source` is unspecified unless the socket is bound to a wildcard address.
  void set_source(const SocketAddress& source);
  /// Sets the destination again if `route_source`, a result of find_route_source, is a new one.
  void follow_route(const std::optional<SocketAddress>& route_source);
  /// Returns null before set_destination.
  [[nodiscard]] EgressFlow* get_flow() { return flow_ ? &*flow_ : nullptr; }

  /// Sends those of `deliveries` that are on time and that the application can take. They are one
  /// delivery, or the content of a DeliveryBatch.
  void write_deliveries(std::span<const Delivery> deliveries);
  /// Tells the application about `event` if the channel has a header.
  void write_event(const Event& event);
  /// The payload must have static storage.
  void write_notice(const HeaderRecord& record);
  /// Writes the queued notices for which the application has space.
  void write_pending_notices();
  /// Empties the socket's error queue. Returns the number of ICMP errors of the destination.
  std::size_t read_errors();

 private:
  void remove_flow();
  /// Returns false if the notice must stay in the queue.
  [[nodiscard]] bool write_first_notice();
  bool send_notice(const HeaderRecord& record);
  [[nodiscard]] SendSize get_send_size(std::span<const Delivery> deliveries) const;
  /// Returns a reason only if it is certain that no application gets any of `deliveries`.
  [[nodiscard]] std::optional<ChannelDropReason> try_send(std::span<const Delivery> deliveries);
  [[nodiscard]] std::optional<ChannelDropReason> handle_send_result(
      TimePoint now, const SendSize& size, std::span<const Delivery> deliveries);
  /// Returns 0 or the errno value.
  int send_datagrams(std::span<const Payload> datagrams, bool is_traced = false);
  void handle_drop(const Delivery& delivery, ChannelDropReason reason);

  ChannelContext& context_;
  const ChannelConfig& config_;
  io::UdpSocket& socket_;
  std::optional<EgressFlow> flow_;
  std::optional<SocketAddress> route_source_;  ///< At set_destination.
  int send_error_number_ = 0;
  // The sends whose frame has not been returned, and the time of the latest one.
  std::size_t missing_frame_count_ = 0;
  TimePoint missing_frame_time_ = kDistantPast;
  std::optional<ChannelDropReason> logged_drop_reason_;  ///< Since the latest successful send.
  SocketAddress source_;                       ///< Unspecified: the kernel selects the IP address.
  NoticeQueue notices_{context_.has_notices};  ///< Empty without `flow_`.
  RateLimiter notice_limiter_;
};

}  // namespace mpdgram::daemon
