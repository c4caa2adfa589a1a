#pragma once

// Releases of Intel's ipsec-mb change the sizes of its structures and the set of its functions
// without changing the soname. It is therefore neither included nor linked, but loaded and tested
// at run time (journal/packet-protection.md).

#include <optional>

#include "core/crypto/cipher.h"

namespace mpdgram::crypto {

/// Storage for a gcm_key_data, which has 1,024 bytes in ipsec-mb 1.3, and 1,280 from 1.4.
struct alignas(64) GcmKeyData {
  std::array<std::byte, 1280> bytes;
};

/// Storage for a gcm_context_data, which has 88 bytes in ipsec-mb 1.3.
struct alignas(64) GcmContextData {
  std::array<std::byte, 512> bytes;
};

/// The AES-256-GCM functions of ipsec-mb for one instruction set.
struct GcmFunctions {
  using ExpandKey = void(const std::byte* key, GcmKeyData* key_data);
  using Transform = void(const GcmKeyData* key_data, GcmContextData* context, std::byte* output,
                         const std::byte* input, std::uint64_t size, const std::byte* nonce,
                         const std::byte* associated_data, std::uint64_t associated_data_size,
                         std::byte* tag, std::uint64_t tag_size);
  ExpandKey* expand_key = nullptr;
  Transform* encrypt = nullptr;
  Transform* decrypt = nullptr;
};

/// Returns the fastest functions of the shared library `file_name` that this host can run, that
/// stay within the storage above, and that agree with OpenSSL.
[[nodiscard]] std::optional<GcmFunctions> load_gcm_functions(const char* file_name);

/// Returns load_gcm_functions of the installed ipsec-mb, or null.
[[nodiscard]] const GcmFunctions* get_installed_gcm_functions();

}  // namespace mpdgram::crypto
