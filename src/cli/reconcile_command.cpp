#include <fstream>
#include <iostream>

#include "cli/commands.h"
#include "cli/output_option.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/io/heap.h"
#include "runtime/reconcile/output.h"

namespace mpdgram::cli {
namespace {

struct ReconcileArguments {
  std::vector<std::filesystem::path> paths;
  std::string format;
  std::filesystem::path output_path;
  reconcile::ReconcileOptions options;
};

int run_reconcile(const ReconcileArguments& arguments) {
  io::limit_heap_block_size();
  auto log_index = reconcile::index_logs(arguments.paths);
  if (!log_index) {
    return report_error(log_index.error());
  }
  std::ofstream file;
  if (!arguments.output_path.empty()) {
    file.open(arguments.output_path);
    if (!file) {
      return report_error(
          io::make_system_error("cannot write " + arguments.output_path.string()).value());
    }
  }
  std::ostream& stream = file.is_open() ? file : std::cout;
  const bool is_csv = arguments.format == "csv" ||
                      (arguments.format.empty() && arguments.output_path.extension() == ".csv");
  const auto writer =
      is_csv ? reconcile::make_csv_writer(stream) : reconcile::make_json_writer(stream);
  const auto counts = reconcile::reconcile_logs(
      *log_index, arguments.options, [&](const auto& finding) { writer->write_finding(finding); });
  writer->finish_output(log_index->input, counts);
  if (!stream.flush()) {
    return report_error(io::make_system_error("cannot write the output").value());
  }
  std::cerr << reconcile::format_summary(log_index->input, counts);
  const bool is_consistent =
      reconcile::count_contradictions(counts) == 0 && !log_index->input.has_damage();
  return is_consistent ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_reconcile_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<ReconcileArguments>();
  CLI::App* command = app.add_subcommand(
      "reconcile", "Resolve unknown outcomes by joining the logs of robots and gateways");
  command
      ->add_option("PATH", arguments->paths,
                   "State directories, directories that contain some, or single segments")
      ->required();
  command->add_option("--format", arguments->format, "Default: json, or csv for --output *.csv")
      ->check(CLI::IsMember({"json", "csv"}));
  add_output_option(*command, "-o,--output", arguments->output_path, "Default: standard output");
  command->add_flag("--snapshot", arguments->options.is_snapshot,
                    "The logs were copied from running endpoints, and end at different times");
  command->footer(R"(Exit status: 0, or 1 for a contradiction or a corrupt log, or 2 for bad input.

Examples:
  mpdgram reconcile robot-state gateway-state > outcomes.json
  mpdgram reconcile --snapshot --output outcomes.csv collected-logs/)");
  command->callback([arguments, &exit_status] { exit_status = run_reconcile(*arguments); });
}

}  // namespace mpdgram::cli
