#pragma once

#include <random>

#include "core/path/config.h"
#include "core/path/endpoint_context.h"
#include "core/path/peer_clock.h"
#include "mpdgram/statistics.h"

namespace mpdgram::transfer {

/// What the parts of one Transfer share.
struct ConnectionContext {
  ConnectionContext(const TransferConfig& initial_config, EndpointContext& endpoint_context)
      : config(initial_config), endpoint(endpoint_context), random(config.random_seed) {}

  void emit_event(EventDetail detail) {
    endpoint.events.push_back({config.peer, config.epoch, std::move(detail)});
  }

  /// Returns a uniform number in (0, 1].
  [[nodiscard]] double draw_fraction() {
    return static_cast<double>(random()) / std::minstd_rand::max();
  }

  TransferConfig config;
  EndpointContext& endpoint;
  PeerClock peer_clock;
  std::minstd_rand random;
  DatagramCounters counters;
};

}  // namespace mpdgram::transfer
