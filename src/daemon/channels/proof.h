#pragma once

#include <cstdint>

namespace mpdgram::daemon {

/// The state of one condition for `delivered`. That of several conditions is their minimum.
enum class Proof : std::uint8_t { failed, pending, complete };

}  // namespace mpdgram::daemon
