#pragma once

// Preallocated buffers for recvmmsg and sendmmsg. One batch can serve many sockets in turn.

#include <array>
#include <cstring>
#include <span>
#include <vector>

#include <boost/container/vector.hpp>

#include "base/packet_io.h"
#include "runtime/io/native_address.h"

namespace mpdgram::io {

inline constexpr std::size_t kDefaultBatchCapacity = 64;
/// The most packets in one UDP_SEGMENT message. More would save little further CPU time.
inline constexpr std::size_t kMaxSegmentCount = 16;

/// Adds `value` to the control messages of `header`, whose msg_control must be large enough.
template <typename Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  auto* const control = reinterpret_cast<cmsghdr*>(static_cast<std::byte*>(header.msg_control) +
                                                   header.msg_controllen);
  header.msg_controllen += CMSG_SPACE(sizeof(value));
  control->cmsg_len = CMSG_LEN(sizeof(value));
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
}

/// Replaces the control messages of `header` with one for the IP address of `source`, if specified.
void set_source_address(msghdr& header, const SocketAddress& source);

/// `capacity` message headers, each with an address, control data and `packet_size` bytes.
class MessageArray {
 public:
  static constexpr std::size_t kControlSize =
      CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(int));

  MessageArray(std::size_t capacity, std::size_t packet_size);
  MessageArray(MessageArray&&) = default;
  MessageArray& operator=(MessageArray&&) = default;

  [[nodiscard]] std::span<mmsghdr> get_headers() { return headers_; }
  [[nodiscard]] std::size_t get_capacity() const { return headers_.size(); }
  [[nodiscard]] std::span<std::byte> get_buffer(std::size_t index) {
    return {&buffers_[index * packet_size_], packet_size_};
  }
  [[nodiscard]] NativeAddress& get_address(std::size_t index) { return slots_[index].address; }

 private:
  struct Slot {
    NativeAddress address;
    alignas(cmsghdr) std::array<std::byte, kControlSize> control;
  };

  std::size_t packet_size_;
  /// Not initialized, so that only the pages that packets have reached are resident.
  boost::container::vector<std::byte> buffers_;
  std::vector<iovec> segments_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
};

/// The storage of UdpSocket::receive. A longer packet is truncated to `packet_size` bytes, so a
/// caller that must detect oversized packets passes its limit plus one.
class ReceiveBatch {
 public:
  explicit ReceiveBatch(std::size_t capacity = kDefaultBatchCapacity,
                        std::size_t packet_size = kMaxPacketSize)
      : ReceiveBatch(capacity, packet_size, packet_size) {}
  /// Returns a batch for sockets with UdpSocketOptions::accepts_coalesced.
  [[nodiscard]] static ReceiveBatch make_for_coalescing(std::size_t capacity);

  /// Returns the most messages per system call. A coalesced message has several packets.
  [[nodiscard]] std::size_t get_capacity() const { return messages_.get_capacity(); }
  /// Returns true if the latest receive call may have left packets in its socket.
  [[nodiscard]] bool is_full() const { return message_count_ == get_capacity(); }

 private:
  friend class UdpSocket;

  ReceiveBatch(std::size_t capacity, std::size_t packet_size, std::size_t message_size);
  /// Appends the parts of `message` to `packets_`. All but the last have `segment_size` bytes.
  void split_message(const ReceivedPacket& message, std::size_t segment_size);

  MessageArray messages_;
  std::size_t packet_size_;
  std::size_t message_count_ = 0;
  std::vector<ReceivedPacket> packets_;
};

/// Packets that wait for UdpSocket::send.
class SendBatch {
 public:
  explicit SendBatch(std::size_t capacity = kDefaultBatchCapacity,
                     std::size_t packet_size = kMaxPacketSize)
      : messages_(capacity, packet_size), transmits_(capacity), coalesced_headers_(capacity) {}

  [[nodiscard]] bool is_empty() const { return packet_count_ == 0; }
  [[nodiscard]] bool is_full() const { return packet_count_ == messages_.get_capacity(); }

  /// Returns the buffer of the next packet. The batch must not be full.
  [[nodiscard]] std::span<std::byte> get_buffer() { return messages_.get_buffer(packet_count_); }
  /// Appends the first `size` bytes of get_buffer(). `route.local`, if specified, is the source IP
  /// address. For `may_coalesce`, see Transmit.
  void commit_packet(const Route& route, std::size_t size, bool may_coalesce = false);
  /// Appends a copy of `bytes`, which must fit in get_buffer().
  void append_packet(const Route& route, std::span<const std::byte> bytes,
                     bool may_coalesce = false);

  /// These two refer to the oldest packet that has not been sent. The batch must not be empty.
  [[nodiscard]] std::span<const std::byte> get_first_packet();
  void drop_first_packet() { remove_packets(1); }

 private:
  friend class UdpSocket;

  [[nodiscard]] std::span<mmsghdr> get_pending_headers() {
    return messages_.get_headers().first(packet_count_).subspan(first_index_);
  }
  /// Like get_pending_headers, with bursts as UDP_SEGMENT messages of one iovec per packet.
  [[nodiscard]] std::span<mmsghdr> coalesce_pending_headers();
  /// Returns true if the packet at `index` and its predecessor may share a message.
  [[nodiscard]] bool continues_burst(std::size_t index) const;
  void remove_packets(std::size_t count);

  MessageArray messages_;
  std::vector<Transmit> transmits_;
  std::vector<mmsghdr> coalesced_headers_;
  std::size_t first_index_ = 0;
  std::size_t packet_count_ = 0;
  bool has_burst_ = false;
};

}  // namespace mpdgram::io
