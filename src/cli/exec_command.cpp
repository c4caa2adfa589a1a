#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <memory>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/quote.h"
#include "cli/commands.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/program/preload_variables.h"
#include "runtime/program/program_check.h"

namespace mpdgram::cli {
namespace {

/// Returns the library beside this program, as in a build tree, or else the installed one.
Result<std::string> find_preload_library() {
  const auto directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const auto installed_path = (directory / MPDGRAM_PRELOAD_PATH).lexically_normal();
  for (std::string path : {directory / installed_path.filename(), installed_path}) {
    if (access(path.c_str(), R_OK) != 0) {
      continue;
    }
    if (path.find_first_of(program::kPreloadSeparators) != std::string::npos) {
      return tl::unexpected{Error{fmt::format(
          "cannot preload {}: LD_PRELOAD allows no space or colon in a path", quote_text(path))}};
    }
    return path;
  }
  return io::make_system_error(fmt::format("cannot read the library {}", installed_path.string()));
}

/// Returns the file to execute for the command `name`.
Result<std::string> find_wrappable_program(const char* name) {
  program::PathBuffer path{};
  if (!program::find_program(name, path)) {
    return tl::unexpected{Error{fmt::format("no program {} is in PATH", quote_text(name))}};
  }
  std::string program_path = path.data();
  if (const auto obstacle = program::find_obstacle(path, program::CheckDepth::symbols)) {
    return tl::unexpected{Error{fmt::format(
        "cannot wrap {}: {}{} {}. Have the program handle the header itself, with receipts = true, "
        "or accept late reads, with receipts = false",
        quote_text(name), program_path == path.data() ? "" : "its interpreter ", path.data(),
        *obstacle)}};
  }
  return program_path;
}

/// Returns only after an error.
Error run_wrapped_program(const std::vector<int>& ports, std::span<char*> arguments) {
  if (arguments.empty()) {
    return {"exec needs a program after \"--\", as in: mpdgram exec -- PROGRAM [ARGUMENT...]"};
  }
  if (ports.size() > program::kMaxPortCount) {
    return {fmt::format("--port is given {} times; the limit is {}", ports.size(),
                        program::kMaxPortCount)};
  }
  const auto library = find_preload_library();
  const auto path = find_wrappable_program(arguments.front());
  if (!library || !path) {
    return library ? path.error() : library.error();
  }
  const char* const variable = std::getenv(program::kPreloadVariable);
  const std::string libraries = variable != nullptr ? variable : "";
  if (!program::contains_library(libraries, *library)) {
    setenv(program::kPreloadVariable,
           (libraries.empty() ? *library : *library + ":" + libraries).c_str(), 1);
  }
  setenv(program::kPortsVariable, fmt::to_string(fmt::join(ports, ",")).c_str(), 1);
  execvp(path->c_str(), arguments.data());
  return io::make_system_error(fmt::format("cannot run {}", quote_text(*path))).value();
}

}  // namespace

std::span<char*> split_program_arguments(std::span<char*>& arguments) {
  const auto separator = std::ranges::find(arguments, std::string_view{"--"});
  if (separator == arguments.end() || arguments[1] != std::string_view{"exec"}) {
    return {};
  }
  const std::span program_arguments{separator + 1, arguments.end()};
  arguments = {arguments.begin(), separator};
  return program_arguments;
}

void add_exec_command(CLI::App& app, std::span<char*> program_arguments, int& exit_status) {
  const auto ports = std::make_shared<std::vector<int>>();
  CLI::App& command = *app.add_subcommand(
      "exec",
      "Run an unmodified UDP program so that it reads no datagram late, and sends receipts");
  command.add_option("--port", *ports, "Wrap only the sockets with this local port; repeatable")
      ->allow_extra_args(false)
      ->check(CLI::Range(1, 65535));
  command.prefix_command();
  command.footer(
      R"text(The program and its arguments follow "--". The channels of a daemon in another network namespace
need receipts = true.

Examples:
  mpdgram exec -- python3 drive.py
  mpdgram exec --port 6000 -- ffplay udp://127.0.0.1:6000)text");
  command.callback([&command, ports, program_arguments, &exit_status] {
    const std::vector<std::string> unexpected = command.remaining();
    exit_status = report_error(
        unexpected.empty()
            ? run_wrapped_program(*ports, program_arguments)
            : Error{fmt::format("exec has no option {}; the program must follow \"--\"",
                                quote_text(unexpected.front()))});
  });
}

}  // namespace mpdgram::cli
