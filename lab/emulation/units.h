#pragma once

namespace mpdgram::emulation {

inline constexpr double kBitsPerByte = 8;

}  // namespace mpdgram::emulation
