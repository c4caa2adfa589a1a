#include "cli/daemon_options.h"
#include "daemon/services/services.h"

namespace mpdgram::cli {

void add_operator_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("operator", "Drive and observe robots, for local applications");
  command.footer(R"(The key needs a grant, or a line in the gateways' operators file.
Ctrl-C releases the robot.
Without ROBOT the daemon stays, and `mpdgram lease` and `mpdgram observe` choose the robots.
The default state directory is under ~/.local/state/mpdgram.

Examples:
  mpdgram operator robot-17 --key alice.key --gateway PUBLIC_KEY@gateway.example.com:7000 \
      --channel id=1,forward=127.0.0.1:6000 --channel id=2,listen=127.0.0.1:5002,priority=high
  mpdgram operator robot-17 --config operator.toml)");
  auto& config = configure_daemon_command(command, daemon::run_operator, exit_status);
  command.add_option("ROBOT", config.robot_name,
                     "The robot to take over, as named in the robots file");
}

}  // namespace mpdgram::cli
