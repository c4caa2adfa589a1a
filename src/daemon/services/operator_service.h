#pragma once

#include "api/socket_endpoints.h"
#include "daemon/clients/daemon_control.h"
#include "daemon/config/config.h"
#include "daemon/ports/port_set.h"
#include "daemon/services/service.h"
#include "takeover/operator/operator_station.h"

namespace mpdgram::daemon {

/// The service of one operator, as a daemon with many of them uses it.
class EmbeddedOperator : public Service, public DaemonControl {
 public:
  [[nodiscard]] virtual PortSet& get_ports() = 0;
  [[nodiscard]] virtual takeover::OperatorStation& get_station() = 0;
  /// Writes `record` to the log, without a connection.
  virtual void record_event(const EventRecord& record) = 0;
};

/// Returns an operator without ports, whose applications end with it, so that it stores no epoch.
/// A lease's expiry ends its takeover.
/// `poller` must be its own, and outlive it.
[[nodiscard]] Result<std::unique_ptr<EmbeddedOperator>> open_embedded_operator(
    const OperatorServiceConfig& config, const api::StationEmbedding& embedding,
    io::Poller& poller);

/// Applies the retention to the logs in the state directory's `directory_prefix` + 0, 1, 2, ...
void delete_expired_segments(const RobotConfig& config, std::string_view directory_prefix);

}  // namespace mpdgram::daemon
