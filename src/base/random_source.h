#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <span>

#include "mpdgram/clock.h"

namespace mpdgram {

/// The core's only source of randomness. Over real sockets it must be cryptographically secure.
class RandomSource {
 public:
  virtual ~RandomSource() = default;
  virtual void fill_bytes(std::span<std::byte> output) = 0;

  [[nodiscard]] std::uint64_t draw_integer();
  /// Returns a uniform duration in [0, `maximum`].
  [[nodiscard]] Duration draw_duration(Duration maximum);
};

/// A repeatable source for simulations and tests. Not secure.
class SeededRandomSource final : public RandomSource {
 public:
  explicit SeededRandomSource(std::uint64_t seed) : engine_(seed) {}
  void fill_bytes(std::span<std::byte> output) override;

 private:
  std::mt19937_64 engine_;
};

}  // namespace mpdgram
