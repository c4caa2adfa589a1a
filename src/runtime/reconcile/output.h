#pragma once

#include <memory>
#include <ostream>
#include <string>
#include <string_view>

#include "runtime/reconcile/reconciler.h"

namespace mpdgram::reconcile {

/// Writes the findings in small groups, so that the size of the output does not affect memory.
class FindingWriter {
 public:
  virtual ~FindingWriter() = default;
  virtual void write_finding(const Finding& finding) = 0;
  virtual void finish_output(const InputSummary& input, const ResolutionCounts& counts) = 0;
};

/// `stream` must outlive the writer.
[[nodiscard]] std::unique_ptr<FindingWriter> make_json_writer(std::ostream& stream);
[[nodiscard]] std::unique_ptr<FindingWriter> make_csv_writer(std::ostream& stream);

/// Returns a few lines for people.
[[nodiscard]] std::string format_summary(const InputSummary& input, const ResolutionCounts& counts);

[[nodiscard]] std::string_view to_string(Resolution resolution);

}  // namespace mpdgram::reconcile
