#pragma once

#include "core/wire/control_options.h"

namespace mpdgram::gateway {

/// What a gateway knows of its services, for the metrics.
struct ServiceStates {
  wire::ServiceSet working = 0;  ///< By current evidence.
  wire::ServiceSet failing = 0;  ///< By the latest evidence, because robots leave such a service.
  wire::ServiceSet used = 0;     ///< By a robot that is here now.
  /// The log, the network, and the channels that have had an application for all robots.
  wire::ServiceSet expected = 0;
};

}  // namespace mpdgram::gateway
