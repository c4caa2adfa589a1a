#pragma once

#include <cstddef>

#include "lab/emulation/virtual_network.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::simulator {

/// Distributes the hosts of `scenario` over `thread_count` shards of about equal work. If
/// `thread_count` is 0, uses as many as can be kept busy, up to the number of processors.
[[nodiscard]] emulation::ShardAssignment assign_shards(const scenario::Scenario& scenario,
                                                       std::size_t thread_count);

}  // namespace mpdgram::simulator
