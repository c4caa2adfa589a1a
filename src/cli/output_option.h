#pragma once

#include <filesystem>
#include <string>

#include <CLI/CLI.hpp>

namespace mpdgram::cli {

/// Adds the option `name` for a file that `command` writes. Parsing fails if `path` is not
/// writable, so that a long run does not lose its result, or if writing it would destroy an input.
void add_output_option(CLI::App& command, const std::string& name, std::filesystem::path& path,
                       const std::string& description);

}  // namespace mpdgram::cli
