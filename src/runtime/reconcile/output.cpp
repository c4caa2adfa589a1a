#include "runtime/reconcile/output.h"

#include <deque>
#include <iomanip>
#include <sstream>

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "runtime/io/background_thread.h"
#include "runtime/io/parallel.h"

namespace mpdgram::reconcile {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kCsvHeader =
    "robot,gateway,epoch,connection_id,direction,first_sequence,count,first_send_id,logged_at,"
    "resolution,client,client_send_id\n";

/// Rows are formatted directly, because there can be tens of millions.
struct RowSyntax {
  std::string_view row_format;
  std::string_view time_format;
  std::string_view null_value;
};

constexpr RowSyntax kCsvSyntax{"{},{},{},{:#018x},{},{},{},{},{},{},{},{}\n", "{:%FT%TZ}", ""};
constexpr RowSyntax kJsonSyntax{
    ",\n"
    R"({{"robot":{},"gateway":{},"epoch":{},"connection_id":"{:#018x}","direction":"{}",)"
    R"("first_sequence":{},"count":{},"first_send_id":{},"logged_at":{},"resolution":"{}",)"
    R"("client":{},"client_send_id":{}}})",
    R"("{:%FT%TZ}")", "null"};

/// `quote_text` makes a name a value of the format.
template <typename QuoteFunction>
std::string format_row(const Finding& finding, const RowSyntax& syntax, QuoteFunction quote_text) {
  const ResolvedRange& range = finding.range;
  std::string first_send_id{syntax.null_value};
  std::string log_time{syntax.null_value};
  std::string client{syntax.null_value};
  std::string client_send_id{syntax.null_value};
  if (finding.first_client_send) {
    client = fmt::to_string(finding.first_client_send->client);
    client_send_id = fmt::to_string(finding.first_client_send->send_id);
  }
  if (range.first_send_id) {
    first_send_id = fmt::to_string(*range.first_send_id);
  }
  if (range.log_time) {
    log_time = fmt::format(fmt::runtime(syntax.time_format),
                           fmt::gmtime(range.log_time->time_since_epoch().count()));
  }
  return fmt::format(fmt::runtime(syntax.row_format), quote_text(finding.names.robot),
                     quote_text(finding.names.gateway), finding.connection.epoch,
                     static_cast<std::uint64_t>(finding.connection.connection_id),
                     finding.sender == Role::robot ? "up" : "down", range.first_sequence,
                     range.count, first_send_id, log_time, to_string(range.resolution), client,
                     client_send_id);
}

std::string quote_csv_text(std::string text) {
  if (text.find_first_of("=+-@\t\r") == 0) {
    text.insert(0, 1, '\'');  // A spreadsheet would evaluate the text as a formula.
  }
  if (text.find_first_of(",\"\r\n") == std::string::npos) {
    return text;
  }
  return (std::ostringstream{} << std::quoted(text, '"', '"')).str();
}

const char* get_group_name(Resolution resolution) {
  if (resolution >= kFirstContradiction) {
    return "contradictions";
  }
  if (resolution == Resolution::received) {
    return "no_sender_log";
  }
  return resolution >= Resolution::confirmed ? "acknowledged" : "unknown";
}

Json group_counts(const ResolutionCounts& counts) {
  Json groups;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const auto resolution = static_cast<Resolution>(index);
    groups[get_group_name(resolution)][std::string{to_string(resolution)}] = counts[index];
  }
  return groups;
}

/// Names and paths need not be valid UTF-8.
std::string format_json(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

/// Formats rows on all cores, and writes them in order.
class RowWriter {
 public:
  using Formatter = std::string (*)(const Finding&);

  /// The first row is written without its first `skipped_size` bytes.
  RowWriter(std::ostream& stream, Formatter format_finding, std::size_t skipped_size = 0)
      : stream_(stream), format_finding_(format_finding), skipped_size_(skipped_size) {}

  void add_row(const Finding& finding) {
    findings_.push_back(finding);
    if (findings_.size() == kRowsPerTask) {
      start_task();
      write_texts(max_task_count_);
    }
  }

  void flush_rows() {
    start_task();
    write_texts(0);
  }

 private:
  static constexpr std::size_t kRowsPerTask = 4096;

  void start_task() {
    texts_.push_back(io::start_background_task(
        [format_finding = format_finding_, findings = std::exchange(findings_, {})] {
          std::string text;
          for (const Finding& finding : findings) {
            text += format_finding(finding);
          }
          return text;
        }));
    findings_.reserve(kRowsPerTask);
  }

  void write_texts(std::size_t remaining_count) {
    for (; texts_.size() > remaining_count; texts_.pop_front()) {
      stream_ << texts_.front().get().erase(0, std::exchange(skipped_size_, 0));
    }
  }

  std::ostream& stream_;
  Formatter format_finding_;
  std::size_t skipped_size_;
  std::size_t max_task_count_ = count_usable_processors();
  std::vector<Finding> findings_;
  std::deque<std::future<std::string>> texts_;
};

std::string format_json_row(const Finding& finding) {
  return format_row(finding, kJsonSyntax, format_json);
}

std::string format_csv_row(const Finding& finding) {
  return format_row(finding, kCsvSyntax, quote_csv_text);
}

class JsonWriter final : public FindingWriter {
 public:
  explicit JsonWriter(std::ostream& stream) : stream_(stream) { stream_ << R"({"ranges":[)"; }

  void write_finding(const Finding& finding) override { rows_.add_row(finding); }

  void finish_output(const InputSummary& input, const ResolutionCounts& counts) override {
    rows_.flush_rows();
    Json summary = group_counts(counts);
    summary["refused"] = input.refused_count;
    summary["connections"] = input.connection_count;
    summary["segments"] = input.segment_count;
    summary["bytes"] = input.byte_count;
    summary["torn_tails"] = input.torn_paths.size();
    Json& corruption = summary["corruption"] = Json::array();
    for (const auto& [path, bytes] : input.corrupt_ranges) {
      corruption.push_back(
          {{"file", path.string()}, {"offset", bytes.offset}, {"size", bytes.size}});
    }
    for (const Error& error : input.skipped.errors) {
      summary["skipped"].push_back(error.message);
    }
    stream_ << "\n],\"summary\":" << format_json(summary) << "}\n";
  }

 private:
  std::ostream& stream_;
  RowWriter rows_{stream_, format_json_row, 1};  // No comma precedes the first row.
};

class CsvWriter final : public FindingWriter {
 public:
  explicit CsvWriter(std::ostream& stream) : rows_(stream, format_csv_row) { stream << kCsvHeader; }

  void write_finding(const Finding& finding) override { rows_.add_row(finding); }
  void finish_output(const InputSummary& /*input*/, const ResolutionCounts& /*counts*/) override {
    rows_.flush_rows();
  }

 private:
  RowWriter rows_;
};

}  // namespace

std::unique_ptr<FindingWriter> make_json_writer(std::ostream& stream) {
  return std::make_unique<JsonWriter>(stream);
}

std::unique_ptr<FindingWriter> make_csv_writer(std::ostream& stream) {
  return std::make_unique<CsvWriter>(stream);
}

std::string format_summary(const InputSummary& input, const ResolutionCounts& counts) {
  std::string text = fmt::format("{:16}{} connections, {} segments, {} bytes, {} torn tails\n",
                                 "logs", input.connection_count, input.segment_count,
                                 input.byte_count, input.torn_paths.size());
  text += fmt::format("{:16}{}\n", "refused", input.refused_count);
  const Json groups = group_counts(counts);
  for (const auto& group : groups.items()) {
    std::vector<std::string> parts;
    for (const auto& count : group.value().items()) {
      parts.push_back(fmt::format("{} {}", count.value().get<std::uint64_t>(), count.key()));
    }
    text += fmt::format("{:16}{}\n", group.key(), fmt::join(parts, ", "));
  }
  if (counts[static_cast<std::size_t>(Resolution::acknowledged_but_missing)] > 0) {
    text +=
        "If a disk was rolled back or a backup was written into the existing files, pass "
        "--snapshot.\n";
  }
  for (const auto& [path, bytes] : input.corrupt_ranges) {
    text +=
        fmt::format("{}: {} corrupt bytes at offset {}\n", path.string(), bytes.size, bytes.offset);
  }
  for (const Error& error : input.skipped.errors) {
    text += fmt::format("skipped: {}\n", error.message);
  }
  return text;
}

std::string_view to_string(Resolution resolution) {
  static constexpr std::array<std::string_view, kResolutionCount> kNames{"delivered",
                                                                         "forwarded",
                                                                         "not_delivered",
                                                                         "indeterminate",
                                                                         "confirmed",
                                                                         "unverified",
                                                                         "received",
                                                                         "acknowledged_but_missing",
                                                                         "acknowledged_but_in_gap",
                                                                         "delivered_twice",
                                                                         "delivered_and_in_gap"};
  return kNames[static_cast<std::size_t>(resolution)];
}

}  // namespace mpdgram::reconcile
