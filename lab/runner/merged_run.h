#pragma once

#include <span>
#include <string>
#include <vector>

#include "lab/emulator/emulator.h"
#include "lab/runner/host_archive.h"
#include "lab/runner/host_load.h"
#include "lab/runner/run_plan.h"

namespace mpdgram::runner {

/// The sum of all attempts of one host.
struct HostSummary {
  HostPlacement placement;
  HostLoad load;
  emulator::EmulatorHealth emulator_health;
};

/// What all hosts of a run recorded, on the clock of host 0.
struct MergedRun {
  history::History history;
  std::vector<HostSummary> hosts;  ///< By host index.
  emulator::EmulatorResult emulator;
  /// How many emulators ran from the start of the run to its end.
  std::size_t complete_emulator_count = 0;
  /// A bound on the error of a time difference between any two hosts.
  Duration clock_error{};
  double traffic_start_wall_time = 0;  ///< In seconds since 1970.
  std::vector<std::string> process_failures;
  std::vector<std::string> external_faults;
};

/// `archives` are from one run, in order of host index.
[[nodiscard]] MergedRun merge_archives(std::span<const HostArchive> archives);

}  // namespace mpdgram::runner
