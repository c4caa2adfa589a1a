#include "reconcile/output.h"

#include <iomanip>

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace mpdgram::reconcile {
namespace {

using Json = nlohmann::ordered_json;

/// Defines the fields of both formats.
Json make_row(const Finding& finding) {
  const ResolvedRange& range = finding.range;
  Json row;
  row["robot"] = finding.names.robot;
  row["gateway"] = finding.names.gateway;
  row["epoch"] = finding.connection.epoch;
  row["connection_id"] =
      fmt::format("{:#018x}", static_cast<std::uint64_t>(finding.connection.connection_id));
  row["direction"] = finding.sender == Role::robot ? "up" : "down";
  row["first_sequence"] = range.first_sequence;
  row["count"] = range.count;
  row["first_send_id"] = range.first_send_id ? Json(*range.first_send_id) : Json{};
  row["logged_at"] = nullptr;
  if (range.log_time) {
    row["logged_at"] =
        fmt::format("{:%FT%TZ}", fmt::gmtime(range.log_time->time_since_epoch().count()));
  }
  row["resolution"] = to_string(range.resolution);
  return row;
}

const char* get_group_name(Resolution resolution) {
  if (resolution >= kFirstContradiction) {
    return "contradictions";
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

class JsonWriter final : public FindingWriter {
 public:
  explicit JsonWriter(std::ostream& stream) : stream_(stream) { stream_ << R"({"ranges":[)"; }

  void write_finding(const Finding& finding) override {
    stream_ << std::exchange(separator_, ",\n") << format_json(make_row(finding));
  }

  void finish_output(const InputSummary& input, const ResolutionCounts& counts) override {
    Json summary = group_counts(counts);
    summary["refused"] = input.refused_count;
    summary["connections"] = input.connection_count;
    summary["segments"] = input.segment_count;
    summary["bytes"] = input.byte_count;
    summary["torn_tails"] = input.torn_tail_count;
    Json& corruption = summary["corruption"] = Json::array();
    for (const auto& [path, bytes] : input.corrupt_ranges) {
      corruption.push_back(
          {{"file", path.string()}, {"offset", bytes.offset}, {"size", bytes.size}});
    }
    stream_ << "\n],\"summary\":" << format_json(summary) << "}\n";
  }

 private:
  std::ostream& stream_;
  std::string_view separator_ = "\n";
};

class CsvWriter final : public FindingWriter {
 public:
  explicit CsvWriter(std::ostream& stream) : stream_(stream) {
    Json header = make_row({});
    for (const auto& [name, value] : header.items()) {
      value = name;
    }
    write_row(header);
  }

  void write_finding(const Finding& finding) override { write_row(make_row(finding)); }
  void finish_output(const InputSummary& /*input*/, const ResolutionCounts& /*counts*/) override {}

 private:
  void write_row(const Json& row) {
    std::string_view separator;
    for (const Json& value : row) {
      stream_ << std::exchange(separator, ",");
      if (value.is_string()) {
        write_text(value.get<std::string>());
      } else if (value.is_number()) {
        stream_ << value.get<std::uint64_t>();
      }
    }
    stream_ << '\n';
  }

  void write_text(std::string text) {
    if (text.find_first_of("=+-@\t\r") == 0) {
      text.insert(0, 1, '\'');  // A spreadsheet would evaluate the text as a formula.
    }
    if (text.find_first_of(",\"\r\n") == std::string::npos) {
      stream_ << text;
    } else {
      stream_ << std::quoted(text, '"', '"');
    }
  }

  std::ostream& stream_;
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
                                 input.byte_count, input.torn_tail_count);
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
    text += "If the logs were copied from running endpoints, pass --snapshot.\n";
  }
  for (const auto& [path, bytes] : input.corrupt_ranges) {
    text +=
        fmt::format("{}: {} corrupt bytes at offset {}\n", path.string(), bytes.size, bytes.offset);
  }
  return text;
}

std::string_view to_string(Resolution resolution) {
  static constexpr std::array<std::string_view, kResolutionCount> kNames{"delivered",
                                                                         "not_delivered",
                                                                         "indeterminate",
                                                                         "confirmed",
                                                                         "unverified",
                                                                         "acknowledged_but_missing",
                                                                         "acknowledged_but_in_gap",
                                                                         "delivered_twice",
                                                                         "delivered_and_in_gap"};
  return kNames[static_cast<std::size_t>(resolution)];
}

}  // namespace mpdgram::reconcile
