// `mpdgram lease` and `mpdgram observe`, which control a running operator daemon.

#include <poll.h>

#include <algorithm>
#include <map>
#include <memory>

#include <fmt/format.h>

#include "base/error.h"
#include "cli/commands.h"
#include "mpdgram/client.h"

namespace mpdgram::cli {
namespace {

constexpr int kPollTimeoutMs = 100;

struct AccessOptions {
  std::string state_directory;
  std::vector<std::string> robot_names;
  double timeout_s = 10;
};

/// The daemon's latest AccessChange of each robot.
class AccessTable {
 public:
  AccessTable(Client& client, const AccessOptions& options)
      : client_(client),
        deadline_(client.get_time() +
                  std::chrono::round<Duration>(std::chrono::duration<double>{options.timeout_s})) {}

  /// Waits until the `member` of `peer` is no longer pending. Fails unless it is then active.
  Result<void> wait_until_active(PeerId peer, AccessState AccessChange::*member) {
    const auto result = wait_until([&] { return changes_[peer].*member != AccessState::pending; });
    const AccessChange& change = changes_[peer];
    if (change.*member == AccessState::active) {
      return {};
    }
    const std::string& name = client_.get_peer(peer)->name;
    if (change.*member == AccessState::pending) {
      return make_error("{} has not answered within --timeout-s, and the daemon keeps trying{}{}",
                        name, change.error.empty() ? "" : ": ", change.error);
    }
    return result.and_then([&]() -> Result<void> {
      return make_error(
          "{}: {}", name,
          change.error.empty() ? "another client has ended the request" : change.error);
    });
  }

  /// Waits until the daemon has no lease of `robot_name`, or none at all if that is empty.
  Result<void> wait_until_released(std::string_view robot_name) {
    return wait_until([&] {
      return std::ranges::all_of(changes_, [&](const auto& entry) {
        return entry.second.lease == AccessState::none ||
               (!robot_name.empty() && client_.get_peer(entry.first)->name != robot_name);
      });
    });
  }

 private:
  template <typename Predicate>
  Result<void> wait_until(Predicate is_done) {
    while (true) {
      client_.process();
      while (auto event = client_.poll_event()) {
        if (auto* const change = std::get_if<AccessChange>(&event->detail)) {
          changes_[event->peer] = std::move(*change);
        }
      }
      if (auto attachment = client_.check_attachment(); !attachment || is_done()) {
        return attachment;
      }
      if (client_.get_time() >= deadline_) {
        return make_error("the daemon has not finished within --timeout-s");
      }
      pollfd descriptor{.fd = client_.get_descriptor(), .events = POLLIN};
      poll(&descriptor, 1, kPollTimeoutMs);
    }
  }

  Client& client_;
  TimePoint deadline_;
  std::map<PeerId, AccessChange> changes_;
};

int to_exit_status(const Result<void>& result) {
  return result ? kExitSuccess : report_error(result.error(), kExitFailure);
}

int acquire_lease(Client& client, const AccessOptions& options) {
  return to_exit_status(
      client.acquire_lease(options.robot_names.front()).and_then([&](PeerId peer) {
        return AccessTable{client, options}.wait_until_active(peer, &AccessChange::lease);
      }));
}

int release_lease(Client& client, const AccessOptions& options) {
  const std::string name = options.robot_names.empty() ? "" : options.robot_names.front();
  return to_exit_status(client.release_lease(name).and_then([&] {
    return AccessTable{client, options}.wait_until_released(name);
  }));
}

int start_observing(Client& client, const AccessOptions& options) {
  std::vector<Result<PeerId>> peers;
  peers.reserve(options.robot_names.size());
  for (const std::string& name : options.robot_names) {
    peers.push_back(client.observe_robot(name));
  }
  AccessTable table{client, options};
  int exit_status = kExitSuccess;
  for (const Result<PeerId>& result : peers) {
    exit_status |= to_exit_status(result.and_then(
        [&](PeerId peer) { return table.wait_until_active(peer, &AccessChange::observation); }));
  }
  return exit_status;
}

int stop_observing(Client& client, const AccessOptions& options) {
  int exit_status = kExitSuccess;
  for (const std::string& name : options.robot_names) {
    exit_status |= to_exit_status(client.unobserve_robot(name));
  }
  return exit_status;
}

/// Returns the option ROBOT of a new subcommand of `parent`, which calls `run_action`.
CLI::Option& add_action(CLI::App& parent, const char* name, const char* description,
                        int (*run_action)(Client&, const AccessOptions&), int& exit_status) {
  const auto options = std::make_shared<AccessOptions>();
  CLI::App& command = *parent.add_subcommand(name, description);
  command
      .add_option("STATE_DIR", options->state_directory,
                  "The operator daemon's state directory or client socket")
      ->required();
  CLI::Option& robots = *command.add_option("ROBOT", options->robot_names, "A robot's name");
  command.add_option("--timeout-s", options->timeout_s, "How long to wait for the result")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str();
  command.callback([options, run_action, &exit_status] {
    const auto client = open_client({.socket_path = options->state_directory});
    exit_status =
        client ? run_action(**client, *options) : report_error(client.error(), kExitFailure);
  });
  return robots;
}

}  // namespace

void add_lease_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("lease", "Have an operator daemon drive a robot, or stop");
  command.require_subcommand(1);
  command.footer(R"(The daemon is a running `mpdgram operator` without a robot.

Examples:
  mpdgram lease acquire operator-state robot-17
  mpdgram lease release operator-state)");
  add_action(command, "acquire", "Drive ROBOT, and release any other robot", acquire_lease,
             exit_status)
      .required()
      ->expected(1)
      ->allow_extra_args(false);
  add_action(command, "release", "Release the driven robot, or only ROBOT", release_lease,
             exit_status)
      .expected(1)
      ->allow_extra_args(false);
}

void add_observe_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("observe", "Have an operator daemon receive from robots without driving");
  command.require_subcommand(1);
  command.footer(R"(The daemon is a running `mpdgram operator` without a robot.

Examples:
  mpdgram observe start operator-state robot-17 robot-18
  mpdgram observe stop operator-state robot-17)");
  add_action(command, "start", "Observe each ROBOT", start_observing, exit_status).required();
  add_action(command, "stop", "Stop observing each ROBOT", stop_observing, exit_status).required();
}

}  // namespace mpdgram::cli
