#include "lab/runner/run_settings.h"

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "base/error.h"
#include "lab/application/test_application.h"
#include "lab/scenario/loader.h"
#include "runtime/io/text_file.h"

namespace mpdgram::runner {
namespace {

constexpr std::size_t kMaxScenarioSize = std::size_t{64} << 20U;

}  // namespace

Result<std::uint32_t> compute_scenario_checksum(const std::filesystem::path& path) {
  return read_text_file(path, kMaxScenarioSize).map([](const std::string& text) {
    std::string content;
    for (const TextLine& line : split_content_lines(text)) {
      content.append(line.text).push_back('\n');
    }
    return compute_checksum(content);
  });
}

nlohmann::json describe_settings(const RunPlan& plan) {
  std::string placement = std::to_string(plan.emulators.front().worker_count);
  for (const Host& host : plan.options.hosts) {
    placement += fmt::format("\n{} {} {} {}", host.name, host.runs_emulator, host.runs_gateways,
                             host.runs_robots);
  }
  return {{"scenario_checksum", plan.scenario_checksum},
          {"placement_checksum", compute_checksum(placement)},
          {"daemons", plan.options.has_daemons},
          {"seed", plan.scenario.seed},
          {"robots", plan.scenario.robot_count},
          {"hosts", plan.get_host_count()},
          {"emulators", plan.count_network_slices()},
          {"profile", to_string(plan.scenario.profile)},
          {"scheduler", to_string(plan.policy.scheduler)},
          {"congestion", to_string(plan.policy.congestion)},
          {"reorder", to_string(plan.policy.reorder)}};
}

std::uint32_t compute_settings_checksum(const RunPlan& plan) {
  return compute_checksum(describe_settings(plan).dump());
}

Result<RecordedSettings> restore_settings(const nlohmann::json& settings,
                                          const std::filesystem::path& scenario_path) {
  const auto parse_name = [&](const char* key, auto parse) {
    return get_or_throw(parse(settings.at(key).get<std::string>()));
  };
  auto scenario = scenario::load_scenario(
      scenario_path, {.seed = settings.at("seed").get<std::uint64_t>(),
                      .robot_count = settings.at("robots").get<std::uint32_t>(),
                      .profile = parse_name("profile", parse_profile)});
  if (!scenario) {
    return tl::unexpected{scenario.error()};
  }
  if (compute_scenario_checksum(scenario_path) !=
      settings.at("scenario_checksum").get<std::uint32_t>()) {
    return make_error("{} is not the scenario of this run", scenario_path.string());
  }
  const TransportPolicy policy{.scheduler = parse_name("scheduler", parse_scheduler),
                               .congestion = parse_name("congestion", parse_congestion),
                               .reorder = parse_name("reorder", parse_reorder)};
  return RecordedSettings{*scenario, application::apply_scenario_policy(policy, *scenario),
                          settings.at("hosts"), settings.at("emulators")};
}

}  // namespace mpdgram::runner
