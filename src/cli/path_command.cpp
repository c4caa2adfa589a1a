#include <memory>

#include "cli/commands.h"
#include "mpdgram/client.h"
#include "mpdgram/policy.h"

namespace mpdgram::cli {
namespace {

struct PathOptions {
  std::string state_directory;
  std::string path_name;
  std::optional<unsigned> priority;
  std::optional<bool> is_available;
  std::optional<std::uint32_t> queued_bytes;
  double lifetime_s = std::chrono::duration<double>{kDefaultHintLifetime}.count();
};

Result<void> send_hints(Client& client, const PathOptions& options) {
  const auto lifetime =
      std::chrono::round<Duration>(std::chrono::duration<double>{options.lifetime_s});
  Result<void> result;
  if (options.priority) {
    result = client.set_path_priority(options.path_name, *options.priority, lifetime);
  }
  if (result && options.is_available) {
    result = client.set_path_available(options.path_name, *options.is_available, lifetime);
  }
  if (result && options.queued_bytes) {
    result = client.report_path_queue(options.path_name, *options.queued_bytes);
  }
  return result;
}

}  // namespace

void add_path_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<PathOptions>();
  CLI::App& command = *app.add_subcommand("path", "Give a running robot a hint about one modem");
  command
      .add_option("STATE_DIR", options->state_directory,
                  "The robot daemon's state directory or client socket")
      ->required();
  command.add_option("NAME", options->path_name, "The path's name, as in `mpdgram status`")
      ->required();
  CLI::Option_group& hints = *command.add_option_group("Hints");
  hints.add_option("--priority", options->priority, "0 unused, 1 standby, 2 secondary, 3 primary")
      ->check(CLI::Range(0U, unsigned{kMaxPathPriority}));
  CLI::Option* const unavailable = hints.add_flag_callback(
      "--unavailable", [options] { options->is_available = false; },
      "The link is down, although the kernel does not know that");
  hints
      .add_flag_callback(
          "--available", [options] { options->is_available = true; }, "End that hint")
      ->excludes(unavailable);
  hints.add_option("--queued-bytes", options->queued_bytes,
                   "The IP bytes that wait in the modem. It is used for 100 ms");
  hints.require_option(1, 0);
  command
      .add_option("--expires-s", options->lifetime_s,
                  "When the configured priority and the kernel's link state apply again")
      ->check(CLI::Range(0.1, std::chrono::duration<double>{kMaxHintLifetime}.count()))
      ->capture_default_str();
  command.footer(R"(A hint expires, so repeat it while it holds.

Examples:
  mpdgram path robot-state lte/wwan0 --priority 1 --expires-s 30
  mpdgram path robot-state lte/wwan0 --unavailable)");
  command.callback([options, &exit_status] {
    const auto result =
        open_client(
            {.socket_path = options->state_directory, .reply_timeout = std::chrono::seconds{5}})
            .and_then([&](const auto& client) { return send_hints(*client, *options); });
    exit_status = result ? kExitSuccess : report_error(result.error(), kExitFailure);
  });
}

}  // namespace mpdgram::cli
