#include "runtime/io/cpu_quota.h"

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>

namespace mpdgram::io {
namespace {

constexpr double kNoQuota = std::numeric_limits<double>::infinity();

/// Returns the quota of the control group in `directory` itself. Without one, version 2 has "max"
/// and version 1 has -1.
double read_group_quota(const std::filesystem::path& directory) {
  double quota = 0;
  double period = 0;
  std::ifstream{directory / "cpu.max"} >> quota >> period;
  std::ifstream{directory / "cpu.cfs_quota_us"} >> quota;
  std::ifstream{directory / "cpu.cfs_period_us"} >> period;
  return quota > 0 && period > 0 ? quota / period : kNoQuota;
}

}  // namespace

double read_cpu_quota(const std::filesystem::path& root_directory) {
  double quota = kNoQuota;
  std::ifstream groups{root_directory / "proc/self/cgroup"};
  // Each line is "ID:CONTROLLERS:PATH". CONTROLLERS is empty in version 2.
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    std::filesystem::path directory = root_directory / "sys/fs/cgroup" / controllers;
    quota = std::min(quota, read_group_quota(directory));
    for (const auto& component : std::filesystem::path{path}.relative_path()) {
      quota = std::min(quota, read_group_quota(directory /= component));
    }
  }
  return quota;
}

}  // namespace mpdgram::io
