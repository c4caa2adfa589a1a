#pragma once

// A library endpoint logs the SendId that it returned. The applications of a daemon count
// separately, so a daemon logs a marker bit, 21 bits for the client, and 40 bits of its SendId.

#include <optional>

#include "mpdgram/datagram.h"

namespace mpdgram {

struct DaemonSendId {
  /// Stands for the daemon itself and its UDP applications, which never see a SendId.
  static constexpr std::uint64_t kNoClient = 0;
  static constexpr std::uint64_t kClientLimit = std::uint64_t{1} << 21U;
  /// Stands for any clients, in a record of which a stalled disk's backlog has dropped them.
  static constexpr std::uint64_t kUnknownClient = kClientLimit - 1;
  static constexpr std::uint64_t kSendIdLimit = std::uint64_t{1} << 40U;

  std::uint64_t client = kNoClient;  ///< Distinguishes the clients of one connection.
  std::uint64_t send_id = 0;
};

[[nodiscard]] constexpr SendId encode_logged_send_id(const DaemonSendId& id) {
  return (DaemonSendId::kClientLimit + id.client % DaemonSendId::kClientLimit) *
             DaemonSendId::kSendIdLimit +
         id.send_id % DaemonSendId::kSendIdLimit;
}

/// Returns nothing for the SendId of a library endpoint, or of a daemon before log format 3.
[[nodiscard]] constexpr std::optional<DaemonSendId> decode_logged_send_id(SendId logged_id) {
  const std::uint64_t prefix = std::uint64_t{logged_id} / DaemonSendId::kSendIdLimit;
  if (prefix / DaemonSendId::kClientLimit != 1) {
    return std::nullopt;
  }
  return DaemonSendId{prefix % DaemonSendId::kClientLimit,
                      std::uint64_t{logged_id} % DaemonSendId::kSendIdLimit};
}

}  // namespace mpdgram
