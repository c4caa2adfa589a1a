#include "cli/daemon_options.h"
#include "daemon/services/services.h"

namespace mpdgram::cli {

void add_gateway_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("gateway", "Accept robots, and connect them to UDP applications");
  command.footer(R"(SIGHUP reloads the robots, operators, issuers and gateways files.
SIGTERM moves the robots to other gateways, and then exits.

Examples:
  mpdgram gateway --listen 0.0.0.0:7000 --key gateway.key --robots robots.txt \
      --state-dir gateway-state --channel id=1,forward=127.0.0.1:6000
  mpdgram gateway --config /etc/mpdgram/gateway.toml --workers 4)");
  configure_daemon_command(command, daemon::run_gateway, exit_status);
}

}  // namespace mpdgram::cli
