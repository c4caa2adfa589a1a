#include <memory>
#include <set>

#include <fmt/format.h>

#include "cli/commands.h"
#include "lab/simulator/scenario_generator.h"
#include "lab/simulator/search.h"
#include "lab/simulator/simulator.h"

namespace mpdgram::cli {
namespace {

struct SearchArguments {
  simulator::SearchOptions options;
  bool is_print_only = false;
};

int run_search(const SearchArguments& arguments) {
  constexpr std::uint64_t kProgressInterval = 1000;
  const simulator::SearchOptions& options = arguments.options;
  if (arguments.is_print_only) {
    fmt::print("{}", simulator::generate_search_scenario(options, options.first_seed).text);
    return kExitSuccess;
  }
  simulator::SearchResult total;
  std::uint64_t completed_count = 0;
  std::set<std::uint64_t> failed_seeds;
  simulator::search_scenarios(options, [&](const simulator::SearchResult& result) {
    total.datagrams += result.datagrams;
    total.steady += result.steady;
    total.failover += result.failover;
    if (!result.failure.empty()) {
      failed_seeds.insert(result.seed);
      fmt::print(stderr, "seed {}: {}\n", result.seed, result.failure);
    }
    if (const auto warning = simulator::check_on_time_ratio("failover", result.failover);
        !warning.empty()) {
      fmt::print(stderr, "seed {}: warning: {}\n", result.seed, warning);
    }
    ++completed_count;
    if (completed_count % kProgressInterval == 0 || completed_count == options.scenario_count) {
      fmt::print(stderr, "{} scenarios, {} failed; {} of {} datagrams delivered\n", completed_count,
                 failed_seeds.size(), total.datagrams.delivered, total.datagrams.offered);
    }
  });
  fmt::print(stderr, "under the on-time guarantee: {} of {}, and {} of {} in failovers\n",
             total.steady.delivered, total.steady.offered, total.failover.delivered,
             total.failover.offered);
  if (failed_seeds.empty()) {
    std::string failure = simulator::check_on_time_ratio("steady", total.steady);
    if (failure.empty()) {
      failure = simulator::check_on_time_ratio("failover", total.failover);
    }
    return failure.empty() ? kExitSuccess : report_error({failure}, kExitFailure);
  }
  fmt::print("{}", simulator::generate_search_scenario(options, *failed_seeds.begin()).text);
  return kExitFailure;
}

}  // namespace

void add_search_command(CLI::App& app, int& exit_status) {
  constexpr std::uint64_t kMaxSeed = 1'000'000'000'000'000;
  const auto arguments = std::make_shared<SearchArguments>();
  simulator::SearchOptions& options = arguments->options;
  CLI::App* command =
      app.add_subcommand("search", "Simulate random small scenarios, and print one that fails");
  command->add_option("--seed", options.first_seed, "The seed of the first scenario")
      ->check(CLI::Range(std::uint64_t{0}, kMaxSeed).description(""))
      ->capture_default_str();
  command->add_option("--count", options.scenario_count, "The number of scenarios")
      ->check(CLI::Range(std::uint64_t{1}, kMaxSeed).description(""))
      ->capture_default_str();
  command->add_option("--threads", options.thread_count, "Default: one per processor")
      ->check(CLI::Range(std::size_t{1}, simulator::kMaxSimulatorThreads).description(""));
  command->add_flag("--operators", options.has_operators,
                    "Search scenarios with operators and supervisors");
  command
      ->add_flag("--zones", options.has_zones, "Search scenarios in which zones and regions fail")
      ->excludes("--operators");
  command
      ->add_flag("--observers", options.has_observers,
                 "Search scenarios with observers, and with operators that switch between robots")
      ->excludes("--operators", "--zones");
  command->add_flag("--print", arguments->is_print_only, "Only print the scenario of --seed");
  command->footer(
      "Each failure is listed on standard error. The failing scenario with the lowest seed goes "
      "to\n"
      "standard output, and the exit status is 1.\n\n"
      "Examples:\n"
      "  mpdgram search --count 10000 > failure.toml\n"
      "  mpdgram search --seed 4711 --print > case.toml");
  command->callback([arguments, &exit_status] { exit_status = run_search(*arguments); });
}

}  // namespace mpdgram::cli
