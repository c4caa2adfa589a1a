#include "cli/daemon_options.h"

#include <fmt/format.h>

namespace mpdgram::cli {

void add_setting_options(CLI::App& command, const daemon::SettingSpecs& specs) {
  command.add_option("--config", "A TOML file with the settings below; an option overrides it")
      ->option_text("FILE");
  command.add_flag("--check")->description(
      "Validate the settings and the files that they name, and exit");
  for (const daemon::SettingSpec& spec : specs) {
    const std::string description =
        fmt::format("{}{}{}", spec.description, spec.is_required() ? " (required)" : "",
                    spec.is_repeatable() ? " (repeatable)" : "");
    command.add_option(daemon::get_option_name(spec.name), description)
        ->option_text(std::string{spec.value_syntax})
        ->take_all();
  }
}

Result<void> apply_setting_options(const CLI::App& command, const daemon::SettingSpecs& specs) {
  std::vector<Setting> options;
  for (const daemon::SettingSpec& spec : specs) {
    const std::string option_name = daemon::get_option_name(spec.name);
    for (const std::string& text : command.get_option(option_name)->results()) {
      options.push_back({.name = std::string{spec.name}, .text = text, .origin = option_name});
    }
  }
  const auto& config_paths = command.get_option("--config")->results();
  return daemon::apply_settings(specs, options, config_paths.empty() ? "" : config_paths.back());
}

}  // namespace mpdgram::cli
