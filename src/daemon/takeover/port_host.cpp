#include "daemon/takeover/port_host.h"

#include "daemon/common/logging.h"

namespace mpdgram::daemon {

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
