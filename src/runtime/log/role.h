#pragma once

#include <cstdint>

namespace mpdgram::log {

/// The end of its connections at which a log was written.
enum class Role : std::uint8_t { robot, gateway };

}  // namespace mpdgram::log
