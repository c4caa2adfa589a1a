#pragma once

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

 private:
  GcmKeyData key_data_{};
  const GcmFunctions* functions_;
};

}  // namespace mpdgram::crypto
