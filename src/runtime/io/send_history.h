#pragma once

#include <cstddef>
#include <cstdint>

#include <boost/circular_buffer.hpp>

namespace mpdgram::io {

/// Converts the memory that a socket's unsent packets occupy (SIOCOUTQ) to their IP bytes. A queue
/// holds the latest packets, and the size of each determines that of its buffer.
class SendHistory {
 public:
  void add_packet(std::size_t ip_size) {
    ip_sizes_.push_front(static_cast<std::uint16_t>(ip_size));
  }
  [[nodiscard]] std::size_t estimate_unsent_bytes(std::size_t memory_size) const;

 private:
  /// More than a robot's send buffer holds.
  static constexpr std::size_t kCapacity = 512;

  boost::circular_buffer<std::uint16_t> ip_sizes_{kCapacity};  ///< The latest is first.
};

}  // namespace mpdgram::io
