#pragma once

#include "base/prefetch.h"
#include "core/crypto/ipsec_mb_library.h"

namespace mpdgram::crypto {

/// AES-256-GCM from Intel's ipsec-mb, the fast implementation behind Aead on amd64
/// (journal/packet-protection.md). `message` is the text followed by the tag.
class IpsecMbGcm {
 public:
  /// `functions` must outlive this object.
  IpsecMbGcm(const GcmFunctions& functions, const Secret& key);
  ~IpsecMbGcm() { wipe_bytes(key_data_.bytes); }

  void seal(const Nonce& nonce, ByteView associated_data, std::span<std::byte> message) const;
  [[nodiscard]] bool open(const Nonce& nonce, ByteView associated_data,
                          std::span<std::byte> message) const;
  /// Prefetches what ipsec-mb 1.3 reads: the round keys, and a hash key for each of up to 48
  /// blocks. `storage` has the size of this class, and need not hold an object of it.
  static void prefetch_key(const void* storage, bool has_payload) {
    const auto* const bytes = static_cast<const std::byte*>(storage);
    if (has_payload) {
      prefetch_bytes(bytes, kUsedSize);
    } else {
      prefetch_bytes(bytes, kRoundKeysSize);
      prefetch_bytes(bytes + kUsedSize - kHeaderHashKeysSize, kHeaderHashKeysSize);
    }
    prefetch_bytes(bytes + sizeof(GcmKeyData), sizeof(void*));  // `functions_`
  }

 private:
  static constexpr std::size_t kRoundKeysSize = 240;
  static constexpr std::size_t kHeaderHashKeysSize = 128;
  static constexpr std::size_t kUsedSize = 1008;

  GcmKeyData key_data_{};
  const GcmFunctions* functions_;
};

}  // namespace mpdgram::crypto
