#include "runtime/timeline/timeline_output.h"

#include <utility>

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>
#include "base/quote.h"

namespace mpdgram::timeline {
namespace {

using Json = nlohmann::ordered_json;

std::string format_time(WallTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(seconds.time_since_epoch().count()),
                     (time - seconds).count());
}

/// Quotes a name only if it has a character that a terminal must not see.
std::string format_name(const std::string& name) {
  std::string quoted = quote_text(name);
  return quoted.size() == name.size() + 2 ? name : quoted;
}

std::string describe_entry(const Entry& entry) {
  std::vector<std::string> parts;
  for (const std::string& text : {entry.subject, entry.detail}) {
    if (!text.empty()) {
      parts.push_back(format_name(text));
    }
  }
  if (entry.kind == "connected" || entry.kind == "reset") {
    parts.push_back(fmt::format("epoch={}", entry.epoch.value_or(0)));
  }
  if (entry.count != 1) {
    parts.push_back(fmt::format("count={}", entry.count));
  }
  if (entry.first_sequence) {
    parts.push_back(fmt::format("first_sequence={}", *entry.first_sequence));
  }
  if (entry.end_time != entry.time) {
    parts.push_back(fmt::format("duration={}", entry.end_time - entry.time));
  }
  return parts.empty() ? entry.kind : fmt::format("{:9}  {}", entry.kind, fmt::join(parts, " "));
}

Json make_nullable(const std::string& text) { return text.empty() ? Json() : Json(text); }

template <typename Value>
Json make_nullable(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

/// Names need not be valid UTF-8.
std::string dump_json(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

Result<void> write_text(std::ostream& stream, Timeline& timeline) {
  const Entry heading{.robot = "ROBOT", .gateway = "GATEWAY"};
  const std::size_t robot_width =
      std::max(heading.robot.size(), timeline.entries.get_name_sizes().robot);
  const std::size_t gateway_width =
      std::max(heading.gateway.size(), timeline.entries.get_name_sizes().gateway);
  const auto format_cell = [](const std::string& name, std::size_t width) {
    return fmt::format("{:{}}  ", name.empty() ? "-" : format_name(name), width);
  };
  const auto write_row = [&](std::string_view time, std::string_view source, const Entry& entry,
                             std::string_view event) {
    stream << fmt::format("{:24}  {:9}  {}{}{}\n", time, source,
                          timeline.has_all_robots ? format_cell(entry.robot, robot_width) : "",
                          format_cell(entry.gateway, gateway_width), event);
  };
  write_row("TIME", "LOGGED BY", heading, "EVENT");
  return timeline.entries.visit_entries([&](const Entry& entry) {
    write_row(format_time(entry.time), to_string(entry.source), entry, describe_entry(entry));
  });
}

Result<void> write_json(std::ostream& stream, Timeline& timeline) {
  stream << R"({"robot":)" << dump_json(make_nullable(timeline.robot)) << R"(,"events":[)";
  std::string_view separator = "\n";
  return timeline.entries
      .visit_entries([&](const Entry& entry) {
        stream << std::exchange(separator, ",\n")
               << dump_json({{"time", format_time(entry.time)},
                             {"end_time", format_time(entry.end_time)},
                             {"logged_by", to_string(entry.source)},
                             {"robot", make_nullable(entry.robot)},
                             {"gateway", make_nullable(entry.gateway)},
                             {"epoch", make_nullable(entry.epoch)},
                             {"event", entry.kind},
                             {"subject", make_nullable(entry.subject)},
                             {"detail", make_nullable(entry.detail)},
                             {"count", entry.count},
                             {"first_sequence", make_nullable(entry.first_sequence)}});
      })
      .map([&] { stream << "\n]}\n"; });
}

}  // namespace mpdgram::timeline
