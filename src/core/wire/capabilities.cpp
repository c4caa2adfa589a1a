#include "core/wire/capabilities.h"

namespace mpdgram::wire {

Capabilities get_own_capabilities() { return {}; }

}  // namespace mpdgram::wire
