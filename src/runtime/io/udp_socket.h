#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "runtime/io/arrival_time.h"
#include "runtime/io/clock.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/io/packet_batch.h"
#include "runtime/io/send_history.h"

namespace mpdgram::io {

/// Returns the TOS or Traffic Class field, whose upper six bits are the DSCP.
[[nodiscard]] constexpr std::uint8_t to_traffic_class(std::uint8_t dscp) {
  return static_cast<std::uint8_t>(dscp << 2U);
}

struct UdpSocketOptions {
  /// Port 0 selects a free port. [::] carries IPv4 too. Unspecified means 0.0.0.0.
  SocketAddress local_address;
  /// The only interface that the socket uses. Empty: the routing table decides.
  std::string device;
  /// In bytes; 0 keeps the system's default. Without CAP_NET_ADMIN, the kernel limits the sizes to
  /// net.core.rmem_max and net.core.wmem_max.
  int receive_buffer_size = 0;
  int send_buffer_size = 0;
  bool reuses_port = false;
  bool reuses_address = false;
  /// If false, packets have the DF bit, and ICMP messages, which are unauthenticated, cannot lower
  /// the size limit.
  bool allows_fragmentation = false;
  /// If true and `local_address` is a wildcard, Route::local is each received packet's destination.
  bool reports_destination = false;
  /// If false, ReceivedPacket::arrival_time is the time of the receive call.
  bool has_timestamps = true;
  ArrivalBias arrival_bias = ArrivalBias::earlier;
  /// If true, an ICMP error makes the socket readable until poll_packet_too_big has taken it, and
  /// the next send may fail with its errno value.
  bool queues_errors = false;
  /// If true, the kernel may queue a burst as one message with one arrival time (UDP_GRO). Such a
  /// socket needs a batch from ReceiveBatch::make_for_coalescing.
  bool accepts_coalesced = false;
  /// The Differentiated Services code point of every packet.
  std::uint8_t dscp = 0;
  /// Enables estimate_unsent_bytes, for packets of a SendBatch. They then go without UDP_SEGMENT,
  /// because the memory of such a message depends on whether a qdisc splits it.
  bool tracks_unsent_bytes = false;
};

struct SendFailures {
  std::size_t packet_count = 0;
  int error_number = 0;  ///< The errno value of the last failure.
};

struct SegmentOptions {
  SocketAddress source;       ///< Unspecified: the kernel selects the IP address.
  SocketAddress destination;  ///< Unspecified: the connected address.
};

/// An entry of a socket's error queue.
struct QueuedError {
  bool is_local = true;  ///< False for an ICMP error.
  int error_number = 0;
  std::size_t mtu = 0;        ///< With EMSGSIZE.
  SocketAddress destination;  ///< Of the packet.
  /// The start of the UDP payload of an ICMP error.
  std::span<const std::byte> bytes;
};

/// A bound UDP socket that never blocks.
class UdpSocket {
 public:
  [[nodiscard]] static Result<UdpSocket> open(const UdpSocketOptions& options);
  /// Opens a second socket with this one's address and port, and its own buffers. Either may
  /// receive a packet. No other socket can be bound there afterwards.
  [[nodiscard]] Result<UdpSocket> open_on_same_port(UdpSocketOptions options) const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const SocketAddress& get_local_address() const { return local_address_; }
  [[nodiscard]] bool queues_errors() const { return queues_errors_; }
  /// Returns how many packets the kernel has dropped because the receive buffer was full.
  [[nodiscard]] std::uint64_t get_receive_drop_count() const;
  /// Returns about how many IP bytes of sent packets a qdisc or driver still holds, or 0 without
  /// UdpSocketOptions::tracks_unsent_bytes.
  [[nodiscard]] std::size_t estimate_unsent_bytes() const;

  /// Accepts packets from `remote` only. Fails if there is no route to `remote`.
  [[nodiscard]] Result<void> connect(const SocketAddress& remote);
  /// Undoes connect, and its selection of the source address. The socket keeps its port only if
  /// UdpSocketOptions::local_address named it.
  void disconnect();

  /// Returns the waiting packets, with arrival times on `clock`. They are valid until `batch` is
  /// used again. More packets may be waiting only if `batch` is full.
  [[nodiscard]] std::span<ReceivedPacket> receive(ReceiveBatch& batch, const Clock& clock = {});

  /// Notes that no packet is waiting, if so. On a socket that stays idle over a backward step of
  /// the wall clock, the next packet otherwise counts as older by that step.
  void update_empty_time();

  /// Transmits and empties `batch`. A packet that the kernel refuses is dropped, and does not
  /// affect the others.
  SendFailures send(SendBatch& batch);
  /// Transmits `batch` up to the first packet that the kernel refuses, which stays in it with its
  /// successors. Returns 0 or the errno value.
  int send_until_error(SendBatch& batch);
  /// Returns the MTU that made send_until_error fail on `batch` with EMSGSIZE.
  [[nodiscard]] std::optional<std::size_t> query_interface_mtu(SendBatch& batch);
  /// Takes the oldest queued error. Its bytes are in `buffer`.
  [[nodiscard]] std::optional<QueuedError> poll_error(std::span<std::byte> buffer);
  /// Takes queued errors up to the first one about a packet's size, and returns that one. Its bytes
  /// are in `buffer`, and are empty unless it came by ICMP.
  [[nodiscard]] std::optional<PacketTooBig> poll_packet_too_big(std::span<std::byte> buffer);
  /// Returns the latest other ICMP error that this has taken since the previous call, or 0.
  [[nodiscard]] int take_icmp_error() { return std::exchange(icmp_error_number_, 0); }
  /// Transmits one packet. Returns 0 or the errno value.
  int send_to(const SocketAddress& remote, std::span<const std::byte> bytes);
  /// Transmits each of `segments` as a packet, with one pass through the kernel's network stack
  /// (UDP_SEGMENT). Several have one size, except that the last may be shorter, and are not empty.
  /// Returns 0 or the errno value. Nothing is sent on a route whose MTU requires fragmentation, or
  /// on a kernel without UDP_SEGMENT. After an error of the device's queue, such as ENOBUFS, some
  /// of the packets may have been sent.
  int send_segments(std::span<const std::span<const std::byte>> segments,
                    const SegmentOptions& options = {});

 private:
  UdpSocket(FileDescriptor descriptor, const SocketAddress& local_address);

  /// `sample` is the `current` of convert_timestamp.
  [[nodiscard]] TimePoint get_arrival_time(Duration timestamp, const ClockSample& sample);

  FileDescriptor descriptor_;
  SocketAddress local_address_;
  bool queues_errors_ = false;
  int icmp_error_number_ = 0;
  ArrivalBias arrival_bias_ = ArrivalBias::earlier;
  /// Before Linux 6.11, UDP_SEGMENT fails on a device without checksum offload.
  bool has_device_refused_segments_ = false;
  bool has_seen_timestamp_ = false;
  /// Every waiting packet arrived after this sample.
  ClockSample empty_sample_{};
  std::optional<SendHistory> send_history_;
};

/// Returns true if the kernel supports UDP_SEGMENT. The first call takes up to 20 ms.
bool has_segmentation();

}  // namespace mpdgram::io
