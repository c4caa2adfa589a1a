#pragma once

#include "base/random_source.h"

namespace mpdgram::driver {

/// OpenSSL's cryptographically secure generator, which the operating system seeds. Thread-safe.
class SystemRandomSource final : public RandomSource {
 public:
  void fill_bytes(std::span<std::byte> output) override;
};

}  // namespace mpdgram::driver
