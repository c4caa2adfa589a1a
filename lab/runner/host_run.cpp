#include "lab/runner/host_run.h"

#include "base/error.h"
#include "lab/history/history_file.h"
#include "lab/runner/gateway_daemon.h"
#include "lab/runner/host_archive.h"
#include "lab/runner/run_settings.h"
#include "lab/runner/supervisor.h"
#include "runtime/io/parallel.h"
#include "runtime/log/durable_file.h"
#include "runtime/log/segment_reader.h"

namespace mpdgram::runner {
namespace {

/// Far below the error between the clocks of two hosts. Finer times would be incompressible noise.
constexpr Duration kMultiHostResolution = std::chrono::microseconds{20};

/// Adds what the durable log of `endpoint` says to `history`.
void load_log(const HostContext& host, history::ProcessId endpoint, history::History& history) {
  history::LogTap tap{host.fleet.key_index, history.add_recorder(endpoint)};
  if (const auto directory = host.get_state_directory(endpoint); exists(directory)) {
    get_or_throw(log::read_log(
        directory, [&](const log::Commit& commit) { tap.observe_batch(commit.batch); }));
  }
}

HostArchive make_archive(const HostContext& host) {
  const RunPlan& plan = host.plan;
  HostArchive archive{.host_index = plan.options.host_index};
  archive.settings = describe_settings(plan);
  if (plan.has_host_list()) {
    archive.time_resolution = kMultiHostResolution;
  }
  std::vector<std::filesystem::path> history_paths;
  for (const Attempt& attempt : list_attempts(plan.options)) {
    for (const auto& [path, process] : attempt.list_history_files()) {
      archive.histories.push_back({process, archive.attempts.size()});
      history_paths.push_back(path);
    }
    archive.attempts.push_back(attempt.read_entries());
  }
  for (const auto& [role, indices] : {std::pair{history::ProcessRole::gateway, plan.local_gateways},
                                      std::pair{history::ProcessRole::robot, plan.local_robots}}) {
    for (const std::uint32_t index : indices) {
      archive.histories.push_back({.process = {role, index}});
    }
  }
  run_in_parallel(archive.histories.size(), [&](std::size_t index) {
    history::History history;
    if (index < history_paths.size()) {
      get_or_throw(load_history_file(history_paths[index], {}, history));
    } else {
      load_log(host, archive.histories[index].process, history);
    }
    archive.histories[index].records =
        pack_history(get_or_throw(history.index_streams(plan.scenario.get_client_count())),
                     archive.time_resolution);
  });
  return archive;
}

/// Host 0 cannot rejoin, because it held the state of the start barrier.
bool can_rejoin(const RunPlan& plan, const Attempt& first_attempt) {
  using Seconds = std::chrono::duration<double>;
  const Seconds start{summarize_attempt(first_attempt.read_entries()).traffic_start_wall_time};
  const Seconds now = std::chrono::system_clock::now().time_since_epoch();
  return plan.options.host_index != 0 &&
         (start == Seconds{} || now < start + plan.scenario.duration);
}

}  // namespace

Result<std::filesystem::path> run_host(const RunPlan& plan) {
  const auto working_directory = get_working_directory(plan.options);
  auto archive_path = std::filesystem::path{working_directory}.replace_extension(kArchiveExtension);
  const std::vector<Attempt> earlier_attempts = list_attempts(plan.options);
  if (exists(archive_path) || (!plan.has_host_list() && !earlier_attempts.empty())) {
    return make_error("{} has the output of another run; remove that or choose another directory",
                      plan.options.output_directory.string());
  }
  for (const auto& directory : {plan.options.output_directory, plan.options.state_directory}) {
    if (const auto created = log::create_directories_durably(directory); !created) {
      return tl::unexpected{created.error()};
    }
  }
  io::raise_descriptor_limit();
  const HostContext host{plan, get_attempt(plan.options, earlier_attempts.size())};
  if (earlier_attempts.empty() || can_rejoin(plan, earlier_attempts.front())) {
    if (plan.options.has_daemons) {
      write_gateway_files(host);
    }
    supervise_host(host, earlier_attempts);
  } else {
    fmt::print(stderr, "archiving the interrupted run in {}\n", working_directory.string());
  }
  get_or_throw(write_host_archive(archive_path, make_archive(host)));
  remove_all(working_directory);
  return archive_path;
}

}  // namespace mpdgram::runner
