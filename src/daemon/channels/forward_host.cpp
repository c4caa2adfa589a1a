#include "daemon/channels/forward_host.h"

#include <algorithm>

namespace mpdgram::daemon {

std::optional<SocketAddress> select_forward_address(TimePoint now, const ForwardState& state,
                                                    std::span<const SocketAddress> addresses) {
  constexpr Duration kEvidenceValidity = std::chrono::seconds{2};
  const bool has_evidence =
      now < std::max(state.application_time, state.error_time) + kEvidenceValidity;
  if (addresses.empty() || (has_evidence && state.application_time > state.error_time)) {
    return std::nullopt;
  }
  const auto current = std::ranges::find(addresses, state.address);
  if (current == addresses.end()) {
    return addresses.front();
  }
  if (!has_evidence || addresses.size() == 1) {
    return std::nullopt;
  }
  return current + 1 == addresses.end() ? addresses.front() : *(current + 1);
}

}  // namespace mpdgram::daemon
