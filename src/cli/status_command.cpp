#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <memory>
#include <thread>

#include <fmt/format.h>

#include "cli/commands.h"
#include "daemon/status/status_socket.h"
#include "daemon/status/status_view.h"

namespace mpdgram::cli {
namespace {

constexpr std::size_t kDefaultPeerCount = 30;
constexpr std::chrono::seconds kWatchInterval{1};
constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

struct StatusOptions {
  std::string state_directory;
  daemon::StatusViewOptions view;
  bool shows_all = false;
  bool is_watching = false;
};

int print_status(const StatusOptions& options) {
  const auto text = daemon::fetch_status(options.state_directory).and_then([&](const auto& status) {
    return daemon::format_status(status, options.view);
  });
  if (options.is_watching && !options.view.is_json && isatty(STDOUT_FILENO) == 1) {
    fmt::print("{}", kClearScreen);
  }
  fmt::print("{}", text.value_or(""));
  (void)std::fflush(stdout);
  return text ? kExitSuccess : report_error(text.error(), kExitFailure);
}

int run_status(StatusOptions options) {
  if (!options.shows_all && isatty(STDOUT_FILENO) == 1) {
    options.view.max_peer_count = kDefaultPeerCount;
  }
  if (!options.is_watching) {
    return print_status(options);
  }
  while (true) {  // An error does not end the loop, because the daemon may be restarting.
    print_status(options);
    std::this_thread::sleep_for(kWatchInterval);
  }
}

}  // namespace

void add_status_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      *app.add_subcommand("status", "Show a running daemon's robots, paths and faults");
  command.add_option("DIR,--state-dir", options->state_directory, "The daemon's state directory")
      ->required();
  command.add_option("--robot", options->view.robot_name, "Show one robot of a gateway in detail")
      ->option_text("NAME");
  command.add_flag("--paths", options->view.shows_paths, "List the paths of every robot");
  command.add_flag("--all", options->shows_all,
                   "On a terminal, list more than the 30 worst robots");
  command.add_flag("--watch", options->is_watching, "Repeat every second");
  command.add_flag("--json", options->view.is_json, "Print one line of JSON");
  command.footer(R"(Examples:
  mpdgram status --state-dir gateway-state --watch
  mpdgram status gateway-state --robot robot-17
  mpdgram status gateway-state --json | jq -r '.peers[] | select(.health != "ok") | .name')");
  command.callback([options, &exit_status] { exit_status = run_status(*options); });
}

}  // namespace mpdgram::cli
