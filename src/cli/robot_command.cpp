#include "cli/daemon_options.h"
#include "daemon/services/services.h"

namespace mpdgram::cli {

void add_robot_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("robot", "Connect a robot's UDP applications to a gateway");
  command.footer(R"(Examples:
  mpdgram robot --key robot.key --state-dir robot-state \
      --gateway PUBLIC_KEY@gateway.example.com:7000 \
      --path name=lte-a,device=wwan0 --path name=lte-b,device=wwan1 \
      --channel id=1,listen=127.0.0.1:5000,priority=high
  mpdgram robot --config /etc/mpdgram/robot.toml --profile economy)");
  configure_daemon_command(command, daemon::run_robot, exit_status);
}

}  // namespace mpdgram::cli
