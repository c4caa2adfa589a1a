#include "base/software_version.h"

#include <fmt/format.h>

namespace mpdgram {

SoftwareVersion get_software_version() { return {MPDGRAM_VERSION_NUMBERS}; }

std::string format_version(const SoftwareVersion& version) {
  return fmt::format("{}.{}.{}", version[0], version[1], version[2]);
}

}  // namespace mpdgram
