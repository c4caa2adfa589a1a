#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "mpdgram/result.h"

namespace mpdgram::runner {

inline constexpr std::size_t kMaxHostCount = 1000;

struct Host {
  std::string name;  ///< A host name or an IPv4 address.
  bool runs_emulator = false;
  bool runs_gateways = false;
  bool runs_robots = false;
  friend bool operator==(const Host&, const Host&) = default;
};

/// Reads lines of "HOST ROLE[,ROLE...]". Fails unless the gateways and the robots have a host.
[[nodiscard]] Result<std::vector<Host>> load_host_list(const std::filesystem::path& path);

}  // namespace mpdgram::runner
