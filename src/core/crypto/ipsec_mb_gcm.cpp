#include "core/crypto/ipsec_mb_gcm.h"

// The header declares the alignment of its structures only with this macro.
#define LINUX
#include <intel-ipsec-mb.h>

#include "core/crypto/openssl_support.h"

// The library exports these functions, but its header declares only their SSE and AVX variants.
extern "C" {
decltype(aes_gcm_pre_256_sse) aes_gcm_pre_256_vaes_avx512;
decltype(aes_gcm_enc_256_sse) aes_gcm_enc_256_vaes_avx512;
decltype(aes_gcm_dec_256_sse) aes_gcm_dec_256_vaes_avx512;
}

namespace mpdgram::crypto {

struct GcmImplementation {
  std::uint64_t required_features;
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

namespace {

/// Fastest first. An IMB_MGR would make this choice, but its initialization adds 3 MiB of the
/// library's code to the resident set.
constexpr std::array<GcmImplementation, 3> kGcmImplementations{{
    {IMB_CPUFLAGS_AVX512_T2, aes_gcm_pre_256_vaes_avx512, aes_gcm_enc_256_vaes_avx512,
     aes_gcm_dec_256_vaes_avx512},
    {IMB_CPUFLAGS_AVX2, aes_gcm_pre_256_avx_gen4, aes_gcm_enc_256_avx_gen4,
     aes_gcm_dec_256_avx_gen4},
    {IMB_CPUFLAGS_SSE, aes_gcm_pre_256_sse, aes_gcm_enc_256_sse, aes_gcm_dec_256_sse},
}};

/// Returns null on a processor without AES instructions.
const GcmImplementation* find_gcm_implementation() {
  const std::uint64_t features = imb_get_feature_flags();
  for (const GcmImplementation& implementation : kGcmImplementations) {
    if ((features & implementation.required_features) == implementation.required_features) {
      return &implementation;
    }
  }
  return nullptr;
}

}  // namespace

void IpsecMbGcm::set_key(const Secret& key) {
  static_assert(sizeof(gcm_key_data) <= kExpandedKeySize);
  static_assert(alignof(gcm_key_data) <= kExpandedKeyAlignment);
  static const GcmImplementation* const implementation = find_gcm_implementation();
  implementation_ = implementation;
  if (implementation_ != nullptr) {
    implementation_->expand_key(key.bytes.data(),
                                reinterpret_cast<gcm_key_data*>(expanded_key_.data()));
  }
}

void IpsecMbGcm::seal(const Nonce& nonce, ByteView associated_data,
                      std::span<std::byte> message) const {
  gcm_context_data context;
  implementation_->encrypt(reinterpret_cast<const gcm_key_data*>(expanded_key_.data()), &context,
                           to_output_pointer(message), to_input_pointer(message),
                           message.size() - kTagSize, to_input_pointer(nonce),
                           to_input_pointer(associated_data), associated_data.size(),
                           to_output_pointer(message.last(kTagSize)), kTagSize);
}

bool IpsecMbGcm::open(const Nonce& nonce, ByteView associated_data,
                      std::span<std::byte> message) const {
  gcm_context_data context;
  // The library writes no tag if it rejects an argument, so the initial value must not match.
  Tag expected_tag{~message[message.size() - kTagSize]};
  implementation_->decrypt(reinterpret_cast<const gcm_key_data*>(expanded_key_.data()), &context,
                           to_output_pointer(message), to_input_pointer(message),
                           message.size() - kTagSize, to_input_pointer(nonce),
                           to_input_pointer(associated_data), associated_data.size(),
                           to_output_pointer(expected_tag), kTagSize);
  return is_equal_in_constant_time(expected_tag, message.last(kTagSize));
}

}  // namespace mpdgram::crypto
