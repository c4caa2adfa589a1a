#pragma once

#include <cstdint>

namespace mpdgram {

/// What a gateway knows of a robot's operator.
enum class OperatorPresence : std::uint8_t {
  absent,
  present,   ///< Its requests arrive here.
  searching  ///< They do, and say that it may not reach the robot's gateway.
};

/// What a robot knows of its operator.
enum class OperatorContact : std::uint8_t {
  unsupported,  ///< It has no lease server.
  none,         ///< It has no operator.
  established,  ///< The operator reaches it through the current gateway.
  lost          ///< The operator does not, although that gateway answers.
};

}  // namespace mpdgram
