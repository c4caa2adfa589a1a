#pragma once

#include <string>

#include <CLI/CLI.hpp>

namespace mpdgram::cli {

/// Adds an option whose value `parse` converts and `target` receives.
template <typename Target, typename Parser>
void add_named_option(CLI::App& command, const std::string& flag, Target& target, Parser parse,
                      const std::string& description) {
  const auto store_value = [&target, flag, parse](const std::string& name) {
    const auto value = parse(name);
    if (!value) {
      throw CLI::ValidationError{flag, value.error().message};
    }
    target = *value;
  };
  command.add_option_function<std::string>(flag, store_value, description)->type_name("NAME");
}

}  // namespace mpdgram::cli
