#pragma once

#include <span>
#include <string>

#include "lab/report/run_report.h"

namespace mpdgram::report {

/// Returns an HTML page without scripts or external resources. `runs` has one or two elements; two
/// are shown side by side, on equal axes.
[[nodiscard]] std::string render_page(std::span<const RunReport> runs);

}  // namespace mpdgram::report
