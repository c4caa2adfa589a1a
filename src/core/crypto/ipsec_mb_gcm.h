#pragma once

#include "core/crypto/cipher.h"

namespace mpdgram::crypto {

/// The functions of ipsec-mb for one instruction set.
struct GcmImplementation;

/// AES-256-GCM from Intel's ipsec-mb, the fast implementation behind Aead on amd64
/// (journal/packet-protection.md). `message` is the text followed by the tag.
class IpsecMbGcm {
 public:
  ~IpsecMbGcm() { wipe_bytes(expanded_key_); }

  /// Has no effect on a processor without AES instructions.
  void set_key(const Secret& key);
  [[nodiscard]] bool has_key() const { return implementation_ != nullptr; }

  void seal(const Nonce& nonce, ByteView associated_data, std::span<std::byte> message) const;
  [[nodiscard]] bool open(const Nonce& nonce, ByteView associated_data,
                          std::span<std::byte> message) const;

 private:
  static constexpr std::size_t kExpandedKeyAlignment = 64;
  static constexpr std::size_t kExpandedKeySize = 1024;

  const GcmImplementation* implementation_ = nullptr;
  /// A gcm_key_data, whose header is too large to include everywhere.
  alignas(kExpandedKeyAlignment) std::array<std::byte, kExpandedKeySize> expanded_key_{};
};

}  // namespace mpdgram::crypto
