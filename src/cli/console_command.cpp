#include "cli/daemon_options.h"
#include "console/console_daemon.h"

namespace mpdgram::cli {

void add_console_command(CLI::App& app, int& exit_status) {
  CLI::App& command = *app.add_subcommand("console", "Drive and observe robots from browsers");
  command.footer(
      R"(Each page needs a grant for its own key, from `mpdgram grant` or a sign-on service.
Run the console near the gateways: TCP carries the hop to the browser.

Examples:
  mpdgram console --gateway PUBLIC_KEY@gateway.example.com:7000 --issuers issuers.txt \
      --robots robots.txt --state-dir console-state
  mpdgram console --config console.toml --listen 0.0.0.0:443 --origin https://console.example.com \
      --certificate chain.pem --certificate-key key.pem)");
  configure_daemon_command(command, console::run_console, exit_status);
}

}  // namespace mpdgram::cli
