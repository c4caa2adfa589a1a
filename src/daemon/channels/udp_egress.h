#pragma once

#include <optional>
#include <string>

#include <boost/intrusive/list.hpp>

#include "daemon/channels/notice_queue.h"
#include "daemon/channels/receipt_tracker.h"
#include "daemon/channels/refusal_log.h"
#include "daemon/config/config.h"
#include "daemon/ports/port_set.h"

namespace mpdgram::daemon {

class UdpEgress;

using EgressHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

[[nodiscard]] inline bool requires_receipts(const ChannelConfig& config) {
  return config.receipt_mode == ReceiptMode::always || config.receipt_mode == ReceiptMode::exec;
}

/// What the channels of one worker share. It outlives them.
struct WorkerContext {
  /// Does nothing if it is open.
  [[nodiscard]] Result<void> open_receipt_port();

  PortSet& ports;
  ChannelHost& host;
  ConsumerRegistry& consumers;
  std::span<const ChannelConfig> configs;
  ReceiptPort receipt_port{host};
  HeaderEncoder encoder;
  RefusalLog refusal_log;
  /// Those that need UdpEgress::handle_tick.
  boost::intrusive::list<UdpEgress, boost::intrusive::base_hook<EgressHook>,
                         boost::intrusive::constant_time_size<false>>
      active_egresses;
};

/// What the channels of one peer share. It outlives them.
struct ChannelContext {
  PeerId peer{};
  std::string peer_name;
  ChannelCounters& counters;
  WorkerContext& worker;
};

/// The direction of a UDP channel towards the application. It reads the host's clock itself, since
/// a deadline must be checked immediately around the send call.
class UdpEgress : public EgressHook {
 public:
  UdpEgress(ChannelContext& context, const ChannelConfig& config, ChannelSocket& socket)
      : context_(context), host_(context.worker.host), config_(config), socket_(socket) {}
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
  [[nodiscard]] ConsumerMonitor* get_monitor() { return monitor_ ? &*monitor_ : nullptr; }

  /// Prefetches what write_deliveries needs outside this object.
  void prefetch_linked_state() const {
    __builtin_prefetch(&socket_);
    if (monitor_) {
      monitor_->prefetch_linked_state();
    }
  }
  /// Sends those of `deliveries` that are on time and that the application can take. They are one
  /// delivery, or the content of a DeliveryBatch.
  void write_deliveries(std::span<const Delivery> deliveries);
  /// Tells the application if the channel has a header. The payload must have static storage.
  void write_notice(const Notice& notice);
  /// Empties the socket's error queue. Returns the number of ICMP errors of the destination.
  std::size_t read_errors();
  /// Returns false if no further call is needed. `has_all_receipts` is true if those that had
  /// arrived by `now` have been read.
  [[nodiscard]] bool handle_tick(TimePoint now, bool has_all_receipts);

 private:
  void start_monitor(SocketAddress destination, bool has_receipts);
  /// Adapts the format to the application's current socket. Returns why that must get nothing.
  [[nodiscard]] std::optional<ChannelDropReason> follow_announcement(TimePoint now);
  void request_ticks();
  void queue_notice(const Notice& notice);
  void write_pending_notices();
  /// Returns false if the notice must stay in the queue.
  [[nodiscard]] bool write_first_notice();
  /// Precedes a reset, which must neither wait for receipts nor overtake the gaps that they report.
  void write_conditional_gaps();
  /// `token` is that of a conditional gap.
  bool send_notice(const Notice& notice, const receipts::Token& token = {});
  [[nodiscard]] std::size_t get_header_size(std::string_view peer_name) const;
  /// Returns a reason only if none of `deliveries` was sent.
  [[nodiscard]] std::optional<ChannelDropReason> try_send(std::span<const Delivery> deliveries);
  [[nodiscard]] std::optional<ChannelDropReason> send_deliveries(
      std::span<const Delivery> deliveries);
  void settle_sent_deliveries(TimePoint end_time, std::span<const Delivery> deliveries);
  /// Sets `send_error_number_`, and returns true if that is 0.
  bool send_datagrams(std::span<const Payload> datagrams);
  [[nodiscard]] std::string describe_drop(ChannelDropReason reason) const;
  void handle_drop(const Delivery& delivery, ChannelDropReason reason);

  ChannelContext& context_;
  ChannelHost& host_;
  const ChannelConfig& config_;
  ChannelSocket& socket_;
  bool has_receipts_ = false;
  int send_error_number_ = 0;
  /// Of datagrams, until an ICMP error counts them as dropped.
  std::size_t latest_send_count_ = 0;
  std::optional<ChannelDropReason> logged_drop_reason_;  ///< Since the latest successful send.
  SocketAddress source_;  ///< Unspecified: the kernel selects the IP address.
  NoticeQueue notices_;   ///< Empty without `monitor_`.
  std::optional<ConsumerMonitor> monitor_;
  std::unique_ptr<ReceiptTracker> receipts_;   ///< With `has_receipts_`.
  std::optional<SocketAddress> route_source_;  ///< At set_destination.
  RateLimiter notice_limiter_;
};

}  // namespace mpdgram::daemon
