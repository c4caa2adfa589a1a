#pragma once

#include <cstdint>
#include <optional>

#include "mpdgram/address.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::daemon {

/// The incoming IP packets of a network namespace. Only differences are meaningful.
struct InputCounters {
  /// Passed to a transport protocol.
  std::int64_t delivered_count = 0;
  /// Received, and neither delivered nor forwarded. The kernel has no counter for the packets that
  /// a firewall discards, so this also includes those that another core is processing.
  std::int64_t discarded_count = 0;
  /// Dropped by a UDP socket, usually because it was full.
  std::int64_t udp_error_count = 0;
  /// Taken from a UDP socket by a receive call.
  std::int64_t udp_read_count = 0;
};

/// Reads /proc/net/snmp and /proc/net/snmp6, which needs no privilege and takes about 30 us.
class InputCounterReader {
 public:
  [[nodiscard]] static Result<InputCounterReader> open();

  [[nodiscard]] std::optional<InputCounters> read_counters(AddressFamily family) const;

 private:
  InputCounterReader() = default;

  io::FileDescriptor ipv4_file_;
  io::FileDescriptor ipv6_file_;  ///< Not open on a kernel without IPv6.
};

}  // namespace mpdgram::daemon
