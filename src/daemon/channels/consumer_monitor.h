#pragma once

#include "daemon/channels/channel_host.h"
#include "daemon/channels/consumer_share.h"
#include "daemon/ports/channel_counters.h"

namespace mpdgram::daemon {

enum class NoticeUrgency : std::uint8_t {
  backlog,  ///< One of many gaps, which wait while the application has other work.
  normal,
  urgent,  ///< It does not wait for the end of a stall.
};

/// Advises one flow whether its application can take more datagrams: not if its port is closed, if
/// its socket is stalled or full, or if the flow exceeds its share. The advice is an estimate, so
/// it only decides whether a datagram is sent, and never what became of one that was.
class ConsumerMonitor {
 public:
  /// `source` is the address to which the daemon's socket is bound. With `has_receipts`, the caller
  /// maintains get_share().
  ConsumerMonitor(ChannelHost& host, ConsumerRegistry& registry, const SocketAddress& source,
                  const SocketAddress& destination, bool has_receipts);

  /// Returns why datagrams of `size` and `lifetime` must not be sent. Otherwise end_send must
  /// follow.
  [[nodiscard]] std::optional<ChannelDropReason> begin_send(TimePoint now, const SendSize& size,
                                                            Duration lifetime);
  /// Like begin_send.
  [[nodiscard]] std::optional<ChannelDropReason> begin_notice(TimePoint now, const SendSize& size,
                                                              NoticeUrgency urgency);
  /// See ConsumerQueue::end_send.
  void end_send(TimePoint now, const SendSize& size, bool has_datagrams);
  /// Samples the socket. Returns true while it may hold datagrams of this flow.
  [[nodiscard]] bool handle_tick(TimePoint now);
  void handle_icmp_error(TimePoint now);
  void prefetch_linked_state() const { unread_.prefetch_back(); }
  void set_source(const SocketAddress& source);

  /// Returns true if a socket of this network namespace receives the flow, or did within `max_age`.
  bool look_up_socket(TimePoint now, Duration max_age = {});
  /// Returns true if the flow reaches a socket that `mpdgram exec` has announced.
  [[nodiscard]] bool is_announced(TimePoint now);
  /// Like is_announced, but stays true until the socket is read without an announcement. A
  /// supervisor may keep the socket, and the next wrapped program would read bare payloads late.
  [[nodiscard]] bool is_wrapped(TimePoint now);
  /// Returns true, once for each socket, if it is being read although no receipt has arrived since
  /// `start_time`.
  [[nodiscard]] bool detect_missing_receipts(TimePoint now, TimePoint start_time);
  /// Returns true if the socket is empty or being read, or is on another host and causes no errors.
  [[nodiscard]] bool is_ready(TimePoint now);
  /// Returns true if any flow to the destination has had a recent ICMP error, and no socket is
  /// known.
  [[nodiscard]] bool is_unreachable(TimePoint now) const;

  [[nodiscard]] bool is_local() const { return is_local_; }
  /// Returns true if the destination is on this host, and had no socket at the latest lookup.
  [[nodiscard]] bool lacks_socket() const { return is_local_ && !socket_; }
  /// Returns when the socket was last found.
  [[nodiscard]] TimePoint get_socket_time() const { return socket_ ? lookup_time_ : kDistantPast; }
  /// Returns the time of this flow's latest ICMP error.
  [[nodiscard]] TimePoint get_error_time() const { return error_time_; }
  [[nodiscard]] const SocketAddress& get_destination() const { return destination_; }
  /// These two describe the destination address. The share exists only with `has_receipts`.
  [[nodiscard]] Consumer& get_consumer() const { return *consumer_; }
  [[nodiscard]] ConsumerShare& get_share() { return *share_; }

 private:
  /// Returns false without a socket, and otherwise its `field`, after a check that is due.
  bool read_announcement(TimePoint now, bool Consumer::*field);
  struct UnreadSend {
    TimePoint time;
    SendSize size;
  };

  /// Locks the socket's queue, if there is one, with a sample that is under `max_age` old and
  /// recent enough to decide on `size`.
  [[nodiscard]] std::unique_lock<std::mutex> lock_queue(TimePoint now, Duration max_age,
                                                        const SendSize& size = {});
  [[nodiscard]] std::optional<ChannelDropReason> check_port(TimePoint now) const;
  /// These need the lock.
  void remove_read_sends(TimePoint now);
  [[nodiscard]] bool is_stalled(TimePoint now, Duration lifetime) const;
  [[nodiscard]] std::optional<ChannelDropReason> reserve_space(const SendSize& size);

  ChannelHost& host_;
  SocketInspector& inspector_;
  ConsumerRegistry& registry_;
  SocketAddress source_;
  SocketAddress destination_;
  bool is_local_;
  bool has_receipts_;
  std::shared_ptr<Consumer> consumer_;
  /// Flows to one address reach different sockets with SO_REUSEPORT or connect(2).
  std::shared_ptr<Consumer> socket_;
  std::uint64_t cookie_ = 0;
  std::uint64_t ticket_ = 0;
  TimePoint lookup_time_ = kDistantPast;
  TimePoint error_time_ = kDistantPast;
  std::optional<ConsumerShare> share_;  ///< Of `consumer_` with receipts, and otherwise `socket_`.
  RingQueue<UnreadSend> unread_;
};

}  // namespace mpdgram::daemon
