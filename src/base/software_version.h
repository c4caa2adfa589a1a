#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace mpdgram {

/// Major, minor and patch number. Peers exchange it for display only.
using SoftwareVersion = std::array<std::uint8_t, 3>;

[[nodiscard]] SoftwareVersion get_software_version();
[[nodiscard]] std::string format_version(const SoftwareVersion& version);

}  // namespace mpdgram
