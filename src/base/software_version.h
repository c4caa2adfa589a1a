#pragma once

#include <array>
#include <cstdint>

namespace mpdgram {

/// Major, minor and patch number. Peers exchange it for display only.
using SoftwareVersion = std::array<std::uint8_t, 3>;

[[nodiscard]] SoftwareVersion get_software_version();

}  // namespace mpdgram
