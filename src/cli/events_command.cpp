#include <iostream>

#include <absl/time/clock.h>
#include <absl/time/time.h>

#include "base/error.h"
#include "base/quote.h"
#include "cli/commands.h"
#include "runtime/io/heap.h"
#include "runtime/timeline/timeline_output.h"

namespace mpdgram::cli {
namespace {

struct EventsArguments {
  std::vector<std::filesystem::path> paths;
  timeline::Query query;
  bool is_json = false;
};

std::optional<absl::Time> parse_time(const std::string& text) {
  if (absl::Duration age; absl::ParseDuration(text, &age)) {
    return absl::Now() - absl::AbsDuration(age);
  }
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d%ET%H:%M",
                             "%Y-%m-%d %H:%M", "%Y-%m-%d"}) {
    for (const char* zone_format : {"", "%Ez"}) {
      if (absl::Time time;
          absl::ParseTime(std::string{format} + zone_format, text, &time, nullptr)) {
        return time;
      }
    }
  }
  return std::nullopt;
}

void add_time_option(CLI::App& command, const std::string& name, WallTime& time,
                     const std::string& description) {
  const auto store_time = [name, &time](const std::string& text) {
    const auto parsed_time = parse_time(text);
    if (!parsed_time) {
      throw CLI::ValidationError{
          name,
          fmt::format("expected a time such as 2027-01-08T14:03:07Z, or an age such as 90m, not {}",
                      quote_text(text))};
    }
    time = WallTime{std::chrono::milliseconds{absl::ToUnixMillis(*parsed_time)}};
  };
  command.add_option_function<std::string>(name, store_time, description)->type_name("TIME");
}

int run_events(const EventsArguments& arguments) {
  if (arguments.query.since > arguments.query.until) {
    return report_error({"--since is later than --until"});
  }
  if (arguments.query.has_all_robots) {
    io::limit_heap_block_size();  // It would make one robot's events a third slower.
  }
  auto result = timeline::read_timeline(arguments.paths, arguments.query);
  if (!result) {
    return report_error(result.error());
  }
  const auto write_timeline = arguments.is_json ? timeline::write_json : timeline::write_text;
  if (const auto written = write_timeline(std::cout, *result); !written) {
    return report_error(written.error());
  }
  for (const auto& [path, bytes] : result->input.corrupt_ranges) {
    report_error({fmt::format("{}: events may be missing: {} corrupt bytes at offset {}",
                              path.string(), bytes.size, bytes.offset)});
  }
  for (const Error& error : result->input.skipped.errors) {
    report_error({"events may be missing: " + error.message});
  }
  return result->input.has_damage() ? kExitFailure : kExitSuccess;
}

}  // namespace

void add_events_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<EventsArguments>();
  CLI::App* command = app.add_subcommand(
      "events", "List robots' path changes, resets, leases, gaps and refusals from the logs");
  command
      ->add_option("PATH", arguments->paths,
                   "State directories, directories that contain some, or single segments")
      ->required();
  CLI::Option* robot_option =
      command->add_option("--robot", arguments->query.robot,
                          "A name or a public key. Default: the robot whose log is given");
  command
      ->add_flag("--all-robots", arguments->query.has_all_robots,
                 "Every robot and operator in the logs")
      ->excludes(robot_option);
  add_time_option(*command, "--since", arguments->query.since,
                  "A date and time, in UTC unless it has an offset, or an age such as 90m or 2h");
  add_time_option(*command, "--until", arguments->query.until, "Like --since");
  command->add_flag("--json", arguments->is_json, "Print JSON instead of a table");
  command->footer(R"(Exit status: 0, or 1 for a corrupt log, or 2 for bad input.

Examples:
  mpdgram events --since 10m robot-state
  mpdgram events --all-robots --since 10m gateway-logs/
  mpdgram events --robot robot-17 --since 2027-01-08T14:03 --until 2027-01-08T14:04 collected-logs/)");
  command->callback([arguments, &exit_status] { exit_status = run_events(*arguments); });
}

}  // namespace mpdgram::cli
