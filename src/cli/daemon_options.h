#pragma once

#include <filesystem>
#include <memory>

#include "cli/commands.h"
#include "daemon/config/config.h"
#include "daemon/services/exit_guard.h"

namespace mpdgram::cli {

/// Adds --config, --check, and one option for each of `specs`, to `command`.
void add_setting_options(CLI::App& command, const daemon::SettingSpecs& specs);
/// Applies the parsed options of `command`, and the file that --config names.
[[nodiscard]] Result<void> apply_setting_options(const CLI::App& command,
                                                 const daemon::SettingSpecs& specs);

/// Makes `command` call `run_daemon` with its settings. Returns the configuration that it fills.
template <typename Config>
Config& configure_daemon_command(CLI::App& command, Result<void> (*run_daemon)(const Config&),
                                 int& exit_status) {
  const auto config = std::make_shared<Config>();
  add_setting_options(command, list_settings(*config));
  command.callback([&command, &exit_status, config, run_daemon] {
    daemon::block_hangup_signal();
    const auto loaded = apply_setting_options(command, list_settings(*config)).and_then([&] {
      return complete_config(*config);
    });
    if (!loaded) {
      exit_status = report_error(loaded.error());
    } else if (command.count("--check") == 0) {
      const auto result = run_daemon(*config);
      daemon::limit_exit_duration(result ? kExitSuccess : kExitFailure);
      exit_status = result ? kExitSuccess : report_error(result.error(), kExitFailure);
    }
  });
  return *config;
}

}  // namespace mpdgram::cli
