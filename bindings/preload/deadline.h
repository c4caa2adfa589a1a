#pragma once

// Converts the deadline in a header to this process's io::read_host_time.

#include <sys/socket.h>

#include <algorithm>
#include <cstddef>

#include "base/receipt_format.h"
#include "mpdgram/clock.h"

namespace mpdgram::preload {

/// The time to send the receipt and return to the program.
inline constexpr Duration kReadMargin = std::chrono::milliseconds{1};

struct Deadline {
  /// At most half of `lifetime` counts as `margin`.
  [[nodiscard]] TimePoint subtract_margin(Duration margin) const {
    return time - std::min(margin, lifetime / 2);
  }

  TimePoint time;
  Duration lifetime;  ///< What remained when the daemon sent the datagram.
};

/// Makes the kernel record when the packets of a socket arrive. The program cannot observe that.
void enable_arrival_times(int descriptor);

/// `message` is the result of the latest receive call on `descriptor`. If the deadline cannot be
/// determined, prints a warning and returns one that has passed.
[[nodiscard]] Deadline compute_deadline(int descriptor, msghdr& message,
                                        const receipts::Header& header);

/// Returns the data of the control message with `level` and `type`, or null.
[[nodiscard]] std::byte* find_control_data(msghdr& message, int level, int type);

}  // namespace mpdgram::preload
