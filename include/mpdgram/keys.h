#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstring>
#include <filesystem>
#include <string>
#include <string_view>

#include "mpdgram/result.h"

namespace mpdgram {

inline constexpr std::size_t kKeySize = 32;

/// The X25519 public key that identifies a robot, a gateway or an operator.
struct PublicKey {
  std::array<std::byte, kKeySize> bytes{};
  friend auto operator<=>(const PublicKey&, const PublicKey&) = default;
};

/// An X25519 private key. No two endpoints may share one. Every copy is wiped on destruction.
struct PrivateKey {
  std::array<std::byte, kKeySize> bytes{};
  ~PrivateKey() { ::explicit_bzero(bytes.data(), bytes.size()); }
};

[[nodiscard]] PrivateKey generate_private_key();
[[nodiscard]] PublicKey derive_public_key(const PrivateKey& key);

/// The text form of a key is 44 characters of base64.
[[nodiscard]] std::string to_string(const PublicKey& key);
[[nodiscard]] Result<PublicKey> parse_public_key(std::string_view text);

[[nodiscard]] Result<PrivateKey> load_private_key(const std::filesystem::path& path);
/// Creates `path` with mode 0600. Fails if the file exists.
[[nodiscard]] Result<void> save_private_key(const std::filesystem::path& path,
                                            const PrivateKey& key);

}  // namespace mpdgram
