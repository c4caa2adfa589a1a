#include "cli/output_option.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include <fmt/format.h>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::cli {
namespace {

/// In `--output logs/*.mlog`, the output's name is missing, and the first input is parsed as it.
constexpr std::array<std::string_view, 4> kInputExtensions{".key", ".mlog", ".mpdrun", ".toml"};

bool is_positional_argument(const CLI::App& command, const std::filesystem::path& path) {
  const auto is_same_file = [&](const std::string& argument) {
    std::error_code error;
    return std::filesystem::equivalent(argument, path, error);
  };
  return std::ranges::any_of(command.get_options(), [&](const CLI::Option* option) {
    return option->get_positional() && std::ranges::any_of(option->results(), is_same_file);
  });
}

/// Returns why `command` must not write to `path`, or an empty string.
std::string validate_output_path(const CLI::App& command, const std::filesystem::path& path) {
  if (is_positional_argument(command, path)) {
    return fmt::format("would overwrite the input {}", path.string());
  }
  if (std::ranges::count(kInputExtensions, path.extension().string()) > 0) {
    return fmt::format("{} has the extension of an input file", path.string());
  }
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) {
    return fmt::format("{} is a directory", path.string());
  }
  const auto target = std::filesystem::exists(path, error) ? path : path.parent_path() / ".";
  if (access(target.c_str(), W_OK) != 0) {
    return io::make_system_error("cannot write " + path.string()).value().message;
  }
  return {};
}

}  // namespace

void add_output_option(CLI::App& command, const std::string& name, std::filesystem::path& path,
                       const std::string& description) {
  command.add_option(name, path, description)
      ->type_name("FILE")
      ->check([&command](const std::string& text) { return validate_output_path(command, text); });
}

}  // namespace mpdgram::cli
