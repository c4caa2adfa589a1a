#pragma once

#include <cstdint>

namespace mpdgram::wire {

/// Returns the number nearest to `reference` whose low `Bits` bits equal those of `truncated`.
template <unsigned Bits>
[[nodiscard]] constexpr std::uint64_t expand_number(std::uint64_t truncated,
                                                    std::uint64_t reference) {
  constexpr unsigned kShift = 64 - Bits;
  const auto distance = static_cast<std::int64_t>((truncated - reference) << kShift) >> kShift;
  return reference + static_cast<std::uint64_t>(distance);
}

}  // namespace mpdgram::wire
