#include <cstdio>
#include <cstdlib>
#include <exception>
#include <set>
#include <string>

#include <fmt/format.h>

#include "base/quote.h"
#include "base/redaction.h"
#include "cli/commands.h"
#include "daemon/common/logging.h"
#include "runtime/driver/openssl_check.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::cli {

int report_error(const Error& error, int exit_status) {
  // fmt::print would throw if standard error is on a full disk.
  (void)std::fputs(fmt::format("mpdgram: {}\n", redact_private_keys(error.message)).c_str(),
                   stderr);
  return exit_status;
}

namespace {

/// Does not allocate.
void print_exception(const char* message) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-vararg): fmt::print would throw on a full disk.
  (void)std::fprintf(stderr, "mpdgram: %s\n", message);
}

/// Lists the subcommands if none was recognized.
std::string format_parse_error(const CLI::App* app, const CLI::Error& error) {
  if (!app->get_subcommands().empty()) {
    return "mpdgram: " + redact_private_keys(CLI::FailureMessage::simple(app, error));
  }
  const auto arguments = app->remaining();
  return arguments.empty() ? app->help()
                           : fmt::format("mpdgram: unknown subcommand {}\n\n{}",
                                         quote_text(arguments.front()), app->help());
}

/// Ends the parsing of `app` with an error if its subcommand would abort in OpenSSL.
void check_cryptography(const CLI::App& app) {
  const std::set<std::string> exempt_names{"status", "reconcile", "events",  "report",
                                           "exec",   "lease",     "observe", "path"};
  if (exempt_names.contains(app.get_subcommands().front()->get_name())) {
    return;
  }
  if (const auto result = driver::check_openssl_algorithms(); !result) {
    throw CLI::RuntimeError{report_error(result.error())};
  }
}

/// A std::terminate_handler. Any thread can run out of memory, which is no defect of the program.
[[noreturn]] void exit_if_exhausted() {
  try {
    if (const std::exception_ptr exception = std::current_exception()) {
      std::rethrow_exception(exception);
    }
  } catch (const std::bad_alloc&) {
    print_exception(io::kOutOfMemoryMessage);
    std::_Exit(kExitFailure);
  } catch (const std::exception& error) {
    print_exception(error.what());
  }
  std::abort();
}

int run_command(std::span<char*> arguments) {
  log::set_diagnostic_handler(daemon::log_diagnostic);
  CLI::App app{"Deadline-aware multipath datagram transport", "mpdgram"};
  app.set_version_flag("--version", "mpdgram " MPDGRAM_VERSION);
  app.require_subcommand(1);
  app.failure_message(format_parse_error);
  app.parse_complete_callback([&app] { check_cryptography(app); });
  int exit_status = kExitSuccess;
  add_keygen_command(app, exit_status);
  add_sign_command(app, exit_status);
  add_grant_command(app, exit_status);
  add_gateway_command(app, exit_status);
  add_robot_command(app, exit_status);
  add_operator_command(app, exit_status);
  add_console_command(app, exit_status);
  add_lease_command(app, exit_status);
  add_observe_command(app, exit_status);
  add_path_command(app, exit_status);
  add_exec_command(app, split_program_arguments(arguments), exit_status);
  add_emulator_command(app, exit_status);
  add_report_command(app, exit_status);
  add_status_command(app, exit_status);
  add_sim_command(app, exit_status);
  add_search_command(app, exit_status);
  add_reconcile_command(app, exit_status);
  add_events_command(app, exit_status);
  add_run_command(app, exit_status);
  add_load_command(app, exit_status);
  add_check_command(app, exit_status);
  add_bench_command(app, exit_status);

  try {
    app.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitSuccess : kExitBadInput;
  }
  if (exit_status == kExitSuccess && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
    return report_error(io::make_system_error("cannot write to standard output").value(),
                        kExitFailure);
  }
  return exit_status;
}

}  // namespace
}  // namespace mpdgram::cli

int main(int argc, char** argv) {
  std::set_terminate(mpdgram::cli::exit_if_exhausted);
  try {
    return mpdgram::cli::run_command({argv, static_cast<std::size_t>(argc)});
  } catch (const std::bad_alloc&) {
    mpdgram::cli::print_exception(mpdgram::io::kOutOfMemoryMessage);
    return mpdgram::cli::kExitFailure;
  } catch (const std::exception& error) {
    return mpdgram::cli::report_error({error.what()}, mpdgram::cli::kExitFailure);
  }
}
