#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include <boost/algorithm/hex.hpp>

#include "base/random_source.h"
#include "core/crypto/hash.h"

namespace mpdgram::crypto {

using Bytes = std::vector<std::byte>;

template <std::size_t Size>
std::array<std::byte, Size> parse_hex(const std::string& text) {
  std::array<std::byte, Size> bytes{};
  std::ranges::copy(to_bytes(boost::algorithm::unhex(text)), bytes.begin());
  return bytes;
}

inline Bytes draw_bytes(RandomSource& random, std::size_t size) {
  Bytes bytes(size);
  random.fill_bytes(bytes);
  return bytes;
}

inline Secret draw_secret(RandomSource& random) {
  Secret secret;
  random.fill_bytes(secret.bytes);
  return secret;
}

}  // namespace mpdgram::crypto
