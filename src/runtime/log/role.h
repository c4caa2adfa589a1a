#pragma once

#include <cstdint>
#include <string_view>

namespace mpdgram::log {

/// The end of its connections at which a log was written.
enum class Role : std::uint8_t { robot, gateway };

[[nodiscard]] constexpr std::string_view to_string(Role role) {
  return role == Role::robot ? "robot" : "gateway";
}

}  // namespace mpdgram::log
