#include "cli/check_command.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/scenario_options.h"
#include "lab/runner/run_report.h"

namespace mpdgram::cli {

int check_archives(const std::filesystem::path& scenario_path,
                   std::span<const std::filesystem::path> paths,
                   const std::filesystem::path& report_path) {
  const auto report = runner::check_run(scenario_path, paths);
  if (!report) {
    return report_error(report.error());
  }
  const int exit_status = publish_report(*report, report_path);
  fmt::print("{}", runner::format_run_conditions(*report));
  return runner::has_process_failures(*report) ? kExitFailure : exit_status;
}

void add_check_command(CLI::App& app, int& exit_status) {
  struct CheckArguments {
    std::filesystem::path scenario_path;
    std::vector<std::filesystem::path> paths;
    std::filesystem::path report_path;
  };
  const auto arguments = std::make_shared<CheckArguments>();
  CLI::App* command =
      app.add_subcommand("check", "Merge and check what the hosts of a run have recorded");
  command->add_option("SCENARIO", arguments->scenario_path, "The scenario file of the run")
      ->type_name("FILE")
      ->required();
  command
      ->add_option("PATH", arguments->paths,
                   "The archives of all hosts, or directories that contain them at any depth")
      ->required();
  add_report_option(*command, arguments->report_path);
  command->footer(R"(Exit status: 0, or 1 for a violation or a failed process, or 2 for bad input.

Example:
  mpdgram check fleet.toml collected-output/ --report report.json)");
  command->callback([arguments, &exit_status] {
    exit_status =
        check_archives(arguments->scenario_path, arguments->paths, arguments->report_path);
  });
}

}  // namespace mpdgram::cli
