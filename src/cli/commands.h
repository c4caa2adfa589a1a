#pragma once

#include <span>

#include <CLI/CLI.hpp>

#include "mpdgram/result.h"

namespace mpdgram::cli {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;  ///< A violation, a contradiction or a run-time failure.
inline constexpr int kExitBadInput = 2;

/// Prints `error` on standard error and returns `exit_status`.
int report_error(const Error& error, int exit_status = kExitBadInput);

/// For `exec`, removes from `arguments` all from "--" on, and returns those after it, which must
/// not be parsed. Like `arguments`, the result is followed by a null pointer.
std::span<char*> split_program_arguments(std::span<char*>& arguments);

// Each function below adds one subcommand to `app`. Its callback sets `exit_status`.
void add_bench_command(CLI::App& app, int& exit_status);
void add_keygen_command(CLI::App& app, int& exit_status);
void add_sign_command(CLI::App& app, int& exit_status);
void add_grant_command(CLI::App& app, int& exit_status);
void add_gateway_command(CLI::App& app, int& exit_status);
void add_robot_command(CLI::App& app, int& exit_status);
void add_operator_command(CLI::App& app, int& exit_status);
void add_console_command(CLI::App& app, int& exit_status);
void add_lease_command(CLI::App& app, int& exit_status);
void add_observe_command(CLI::App& app, int& exit_status);
void add_path_command(CLI::App& app, int& exit_status);
void add_emulator_command(CLI::App& app, int& exit_status);
void add_report_command(CLI::App& app, int& exit_status);
void add_status_command(CLI::App& app, int& exit_status);
void add_sim_command(CLI::App& app, int& exit_status);
void add_search_command(CLI::App& app, int& exit_status);
void add_events_command(CLI::App& app, int& exit_status);
void add_reconcile_command(CLI::App& app, int& exit_status);
void add_exec_command(CLI::App& app, std::span<char*> program_arguments, int& exit_status);
void add_run_command(CLI::App& app, int& exit_status);
void add_load_command(CLI::App& app, int& exit_status);
void add_check_command(CLI::App& app, int& exit_status);

}  // namespace mpdgram::cli
