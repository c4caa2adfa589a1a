#pragma once

#include "mpdgram/address.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::process {

/// A free UDP port of 127.0.0.1 for a socket that is opened later, or more than once.
///
/// The port is below the kernel's ephemeral range, so no socket gets it by chance. No other
/// reservation in the network namespace gets it either, also none of process_group.py.
class PortReservation {
 public:
  /// Throws std::runtime_error if no port is free.
  PortReservation();

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }

 private:
  SocketAddress address_{.ip = {127, 0, 0, 1}, .family = AddressFamily::ipv4};
  io::FileDescriptor lock_;
};

}  // namespace mpdgram::process
