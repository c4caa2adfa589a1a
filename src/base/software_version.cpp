#include "base/software_version.h"

namespace mpdgram {

SoftwareVersion get_software_version() { return {MPDGRAM_VERSION_NUMBERS}; }

}  // namespace mpdgram
