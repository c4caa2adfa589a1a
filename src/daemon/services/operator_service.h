#pragma once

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
};

/// Returns an operator without ports, whose applications end with it, so that it stores no epoch.
/// `poller` must be its own, and outlive it.
[[nodiscard]] Result<std::unique_ptr<EmbeddedOperator>> open_embedded_operator(
    Duration acquire_timeout, io::Poller& poller, std::unique_ptr<api::InternalStation> endpoint);

}  // namespace mpdgram::daemon
