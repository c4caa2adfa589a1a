#pragma once

#include "lab/scenario/load_context.h"

namespace mpdgram::scenario {

/// Reads one [[event]] table. `scenario` must be complete except for its events.
[[nodiscard]] Event read_event(TableReader& table, LoadContext& context, const Scenario& scenario);

}  // namespace mpdgram::scenario
