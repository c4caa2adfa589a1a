#include "base/random_source.h"

#include <algorithm>

namespace mpdgram {

std::uint64_t RandomSource::draw_integer() {
  std::uint64_t value = 0;
  fill_bytes(std::as_writable_bytes(std::span{&value, 1}));
  return value;
}

Duration RandomSource::draw_duration(Duration maximum) {
  return Duration{draw_integer() % (static_cast<std::uint64_t>(maximum.count()) + 1)};
}

void SeededRandomSource::fill_bytes(std::span<std::byte> output) {
  std::generate(output.begin(), output.end(), [this] { return static_cast<std::byte>(engine_()); });
}

}  // namespace mpdgram
