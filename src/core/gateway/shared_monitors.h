#pragma once

#include "core/gateway/ingress_monitor.h"
#include "core/gateway/loss_monitor.h"
#include "core/gateway/service_monitor.h"

namespace mpdgram::gateway {

/// What the workers of one gateway measure together.
struct SharedMonitors {
  /// See wire::GatewayCondition::load.
  std::atomic<std::int64_t> load = 0;
  /// Of the uplink, and then of the downlink.
  std::array<LossMonitor, 2> losses;
  /// When a robot may next try a gateway whose loss is confirmed or unknown.
  std::atomic<TimePoint> loss_trial_time = TimePoint::min();
  IngressMonitor ingress;
  ServiceMonitor services;
};

}  // namespace mpdgram::gateway
