#include "daemon/takeover/port_host.h"

#include "daemon/common/logging.h"

namespace mpdgram::daemon {

std::uint64_t PortHost::count_unconsumed_datagrams() const {
  using enum ChannelDropReason;
  std::uint64_t count = 0;
  for (const auto reason : {expired, unconfigured_channel, no_destination, port_unreachable,
                            socket_error, application_stalled, application_overflow}) {
    count += counters_.dropped[static_cast<std::size_t>(reason)];
  }
  return count;
}

void PortHost::count_drops(takeover::HostDropReason reason, std::uint64_t count) {
  using enum ChannelDropReason;
  constexpr std::array kReasons{not_lease_holder, relay_overflow, relay_refused};
  counters_.count_drops(kReasons[static_cast<std::size_t>(reason)], count);
}

void PortHost::write_log(takeover::LogLevel level, const LogStatement& statement,
                         fmt::format_args arguments) {
  daemon::write_log(level, statement, arguments);
}

}  // namespace mpdgram::daemon
