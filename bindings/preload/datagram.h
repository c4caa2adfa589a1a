#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <span>

#include "bindings/preload/deadline.h"

namespace mpdgram::preload {

/// The port has the same offset in both families.
union SocketName {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

/// The result of one recvmsg call, in buffers that the program cannot see. It has several segments
/// if the program has enabled UDP_GRO.
class Datagram {
 public:
  /// More than the kernel coalesces.
  static constexpr std::size_t kMaxSegmentCount = 256;

  /// A part that a channel has sent with a header.
  struct Segment {
    receipts::Header header;
    Deadline deadline;
    bool is_expired;
    std::size_t payload_end;  ///< In the data that remains after remove_headers.
  };

  /// Calls recvmsg with `flags`, without blocking. Returns false with errno if that fails.
  [[nodiscard]] bool receive_from(int descriptor, int flags);
  /// If the datagram is from a channel, removes its headers, and the segments with less than
  /// `margin` left until their deadlines. Returns false if no segment remains.
  [[nodiscard]] bool remove_headers(int descriptor, Duration margin);
  /// Fills `entry` as recvmmsg would with `flags`. Returns the number of bytes that fit into it.
  std::size_t copy_to(mmsghdr& entry, int flags) const;
  /// Reverses a copy_to that has returned `size`. The result has no segments.
  void copy_from(const msghdr& message, std::size_t size, socklen_t name_capacity);

  [[nodiscard]] std::size_t get_size() const { return size_ - offset_; }
  /// Returns the size of the first segment without its header, also if it has expired.
  [[nodiscard]] std::size_t get_first_payload_size() const { return first_payload_size_; }
  [[nodiscard]] const SocketName& get_source() const { return source_; }
  /// Is empty unless the datagram is from a channel.
  [[nodiscard]] std::span<const Segment> get_segments() const {
    return {segments_.data(), segment_count_};
  }
  /// Returns a value that identifies a datagram with segments.
  [[nodiscard]] std::uint64_t get_token_hash() const;

 private:
  void copy_control_messages(msghdr& message) const;

  msghdr message_;
  SocketName source_;
  std::size_t offset_;  ///< Of the first byte in `data_` that the program gets.
  std::size_t size_;
  std::size_t first_payload_size_;
  std::size_t segment_count_;
  alignas(cmsghdr) std::array<std::byte, 4096> control_;
  std::array<std::byte, 65536> data_;
  std::array<Segment, kMaxSegmentCount> segments_;
};

}  // namespace mpdgram::preload
