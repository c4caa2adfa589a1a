#include <memory>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/output_option.h"
#include "lab/report/report_page.h"
#include "runtime/io/output_file.h"

namespace mpdgram::cli {
namespace {

struct ReportArguments {
  std::vector<std::filesystem::path> report_paths;
  std::filesystem::path output_path = "report.html";
};

int run_report(const ReportArguments& arguments) {
  std::vector<report::RunReport> runs;
  for (const std::filesystem::path& path : arguments.report_paths) {
    auto run = report::load_run_report(path);
    if (!run) {
      return report_error(run.error());
    }
    runs.push_back(*std::move(run));
  }
  if (const auto written = write_text_file(arguments.output_path, report::render_page(runs));
      !written) {
    return report_error(written.error());
  }
  fmt::print(stderr, "wrote {}\n", arguments.output_path.string());
  return kExitSuccess;
}

}  // namespace

void add_report_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<ReportArguments>();
  CLI::App& command = *app.add_subcommand(
      "report", "Make a self-contained HTML page of one run, or of two runs side by side");
  command
      .add_option("REPORT", arguments->report_paths,
                  "One or two JSON reports from sim, run or check")
      ->type_name("FILE")
      ->expected(1, 2)
      ->required();
  add_output_option(command, "-o,--output", arguments->output_path, "Default: report.html");
  command.footer(R"(Examples:
  mpdgram sim fleet.toml --report default.json
  mpdgram report default.json
  mpdgram sim fleet.toml --scheduler lowest-rtt --report reference.json
  mpdgram report default.json reference.json --output comparison.html)");
  command.callback([arguments, &exit_status] { exit_status = run_report(*arguments); });
}

}  // namespace mpdgram::cli
