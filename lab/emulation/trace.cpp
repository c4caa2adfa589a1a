#include "lab/emulation/trace.h"

#include <algorithm>
#include <array>
#include <span>
#include <string>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/duration_math.h"
#include "base/error.h"
#include "base/quote.h"
#include "base/value_checks.h"
#include "runtime/io/text_file.h"

namespace mpdgram::emulation {
namespace {

struct Column {
  std::string_view name;
  double max_value = 0;
};

constexpr std::array<Column, 4> kColumns{
    {{"time_ms", 1e13}, {"rate_kbps", 1e9}, {"delay_ms", 600'000}, {"loss_percent", 100}}};
constexpr std::string_view kSeparators = ",;\t";
constexpr double kMaxLengthMs = 30 * 86'400'000.0;
constexpr double kMinIntervalMs = 0.001;
constexpr double kMinMeanBitsPerSecond = 1000;

/// The indices into kColumns, in the order of the file.
using Header = std::vector<std::size_t>;

struct Record {
  double time_ms = 0;
  Trace::Values values;
};

char find_separator(std::string_view header_line) {
  const std::size_t index = kSeparators.find_first_of(header_line);
  return kSeparators[index == std::string_view::npos ? 0 : index];
}

/// Returns the fields of `line` up to the last non-empty one, without white space and quotes.
std::vector<std::string> split_fields(std::string_view line, char separator) {
  constexpr std::string_view kPadding = " \t\"";
  std::vector<std::string> fields = absl::StrSplit(std::string{line}, separator);
  for (std::string& field : fields) {
    field.erase(field.find_last_not_of(kPadding) + 1);
    field.erase(0, field.find_first_not_of(kPadding));
  }
  while (!fields.empty() && fields.back().empty()) {
    fields.pop_back();
  }
  return fields;
}

Result<Header> parse_header(const std::vector<std::string>& fields) {
  Header header;
  for (const std::string& field : fields) {
    const std::string name = absl::AsciiStrToLower(field);
    const std::size_t index = std::ranges::find(kColumns, name, &Column::name) - kColumns.begin();
    if (index == kColumns.size()) {
      return make_error("unknown column {}; expected time_ms, rate_kbps, delay_ms or loss_percent",
                        quote_text(name.substr(0, 80)));
    }
    if (std::ranges::count(header, index) != 0) {
      return make_error("the column {} appears twice", name);
    }
    header.push_back(index);
  }
  if (header.size() < 2 || std::ranges::count(header, 0) == 0) {
    return make_error("the header needs time_ms and one of rate_kbps, delay_ms and loss_percent");
  }
  return header;
}

Result<Record> parse_record(const std::vector<std::string>& fields, const Header& header) {
  if (fields.size() != header.size()) {
    return make_error("expected {} fields, found {}", header.size(), fields.size());
  }
  std::array<std::optional<double>, kColumns.size()> numbers;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const Column& column = kColumns[header[index]];
    const auto number = NumberRange<double>{0, column.max_value}.parse_value(fields[index]);
    if (!number) {
      return make_error("{}: {}", column.name, number.error().message);
    }
    numbers[header[index]] = *number;
  }
  const auto& [time_ms, rate_kbps, delay_ms, loss_percent] = numbers;
  Record record{.time_ms = *time_ms};
  if (rate_kbps) {
    record.values.bits_per_second = *rate_kbps * 1000;
  }
  if (delay_ms) {
    record.values.delay = from_milliseconds(*delay_ms);
  }
  if (loss_percent) {
    record.values.loss_ratio = *loss_percent / 100;
  }
  return record;
}

/// Merges equal neighbours, so that a long stall is one step for a queue.
std::vector<Trace::Row> make_rows(const std::vector<Record>& records) {
  std::vector<Trace::Row> rows;
  Duration interval = std::chrono::hours{1};
  Duration end{};
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (index + 1 < records.size()) {
      interval = from_milliseconds(records[index + 1].time_ms - records[index].time_ms);
    }
    end += interval;
    if (!rows.empty() && rows.back().values == records[index].values) {
      rows.pop_back();
    }
    rows.push_back({end, records[index].values});
  }
  return rows;
}

}  // namespace

Trace::Trace(std::vector<Row> rows) : rows_(std::move(rows)), min_delay_(rows_[0].values.delay) {
  Duration start{};
  for (const auto& [end, values] : rows_) {
    if (values.bits_per_second) {
      const double share = to_seconds(end - start) / to_seconds(rows_.back().end);
      mean_rate_ = mean_rate_.value_or(0) + *values.bits_per_second * share;
    }
    min_delay_ = std::min(min_delay_, values.delay);
    start = end;
  }
}

Trace::Sample Trace::get_sample(Duration position) const {
  position %= rows_.back().end;
  const Row& row = *std::ranges::upper_bound(rows_, position, {}, &Row::end);
  return {row.values, row.end - position};
}

Result<Trace> parse_trace(std::string_view text, std::string_view file_name) {
  auto lines = split_content_lines(text);
  std::erase_if(lines, [](const TextLine& line) {
    return line.text.find_first_not_of(kSeparators) == std::string_view::npos;
  });
  if (lines.size() < 2) {
    return make_error("{}:1: expected a header line and at least one row", file_name);
  }
  const char separator = find_separator(lines[0].text);
  const auto header = parse_header(split_fields(lines[0].text, separator));
  if (!header) {
    return make_error("{}:{}: {}", file_name, lines[0].number, header.error().message);
  }
  std::vector<Record> records;
  for (const TextLine& line : std::span{lines}.subspan(1)) {
    const auto record = parse_record(split_fields(line.text, separator), *header);
    if (!record) {
      return make_error("{}:{}: {}", file_name, line.number, record.error().message);
    }
    if (!records.empty() && record->time_ms - records.back().time_ms < kMinIntervalMs) {
      return make_error("{}:{}: time_ms: {} is not after the previous row's {}", file_name,
                        line.number, record->time_ms, records.back().time_ms);
    }
    if (!records.empty() && record->time_ms - records.front().time_ms > kMaxLengthMs) {
      return make_error("{}:{}: time_ms: the trace exceeds 30 days", file_name, line.number);
    }
    records.push_back(*record);
  }
  Trace trace{make_rows(records)};
  if (trace.get_mean_bits_per_second().value_or(kMinMeanBitsPerSecond) < kMinMeanBitsPerSecond) {
    return make_error("{}:{}: rate_kbps: the mean must be at least 1", file_name, lines[0].number);
  }
  return trace;
}

Result<Trace> load_trace(const std::filesystem::path& path) {
  return read_text_file(path, kMaxTraceFileSize).and_then([&](const std::string& text) {
    return parse_trace(text, path.string());
  });
}

}  // namespace mpdgram::emulation
