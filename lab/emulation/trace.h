#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "mpdgram/clock.h"
#include "mpdgram/result.h"

namespace mpdgram::emulation {

inline constexpr std::size_t kMaxTraceFileSize = std::size_t{32} << 20U;

/// Recorded link conditions, which repeat forever.
class Trace {
 public:
  /// A value is empty in every row if the file lacks its column.
  struct Values {
    std::optional<double> bits_per_second;
    std::optional<Duration> delay;
    std::optional<double> loss_ratio;
    friend bool operator==(const Values&, const Values&) = default;
  };
  struct Row {
    Duration end{};  ///< From the start of the first row.
    Values values;
  };
  struct Sample {
    const Values& values;
    Duration remaining;  ///< The time until the next row.
  };

  /// `rows` must not be empty, and their ends must be positive and increasing.
  explicit Trace(std::vector<Row> rows);

  /// `position` must not be negative.
  [[nodiscard]] Sample get_sample(Duration position) const;
  [[nodiscard]] std::optional<double> get_mean_bits_per_second() const { return mean_rate_; }
  [[nodiscard]] std::optional<Duration> get_min_delay() const { return min_delay_; }

 private:
  std::vector<Row> rows_;
  std::optional<double> mean_rate_;
  std::optional<Duration> min_delay_;
};

/// Parses the CSV `text`. An error names `file_name`, the line and the column.
[[nodiscard]] Result<Trace> parse_trace(std::string_view text, std::string_view file_name);
[[nodiscard]] Result<Trace> load_trace(const std::filesystem::path& path);

}  // namespace mpdgram::emulation
