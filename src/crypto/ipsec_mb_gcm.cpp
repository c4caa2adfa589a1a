#include "crypto/ipsec_mb_gcm.h"

// The header declares the alignment of its structures only with this macro.
#define LINUX
#include <intel-ipsec-mb.h>

#include "crypto/openssl_support.h"

namespace mpdgram::crypto {
namespace {

using Manager = OwnedPointer<IMB_MGR, free_mb_mgr>;

Manager make_manager() {
  Manager manager{alloc_mb_mgr(0)};
  require_success(manager != nullptr, "allocate the ipsec-mb manager");
  if ((manager->features & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) {
    return nullptr;
  }
  init_mb_mgr_auto(manager.get(), nullptr);
  require_success(imb_get_errno(manager.get()) == 0, "initialize the ipsec-mb manager");
  return manager;
}

}  // namespace

void IpsecMbGcm::set_key(const Secret& key) {
  static_assert(sizeof(gcm_key_data) <= kExpandedKeySize);
  static_assert(alignof(gcm_key_data) <= kExpandedKeyAlignment);
  // Only its table of functions is used, so all threads can share it.
  static const Manager manager = make_manager();
  manager_ = manager.get();
  if (manager_ != nullptr) {
    IMB_AES256_GCM_PRE(manager_, key.bytes.data(),
                       reinterpret_cast<gcm_key_data*>(expanded_key_.data()));
  }
}

void IpsecMbGcm::seal(const Nonce& nonce, ByteView associated_data,
                      std::span<std::byte> message) const {
  gcm_context_data context;
  IMB_AES256_GCM_ENC(manager_, reinterpret_cast<const gcm_key_data*>(expanded_key_.data()),
                     &context, to_output_pointer(message), to_input_pointer(message),
                     message.size() - kTagSize, to_input_pointer(nonce),
                     to_input_pointer(associated_data), associated_data.size(),
                     to_output_pointer(message.last(kTagSize)), kTagSize);
}

bool IpsecMbGcm::open(const Nonce& nonce, ByteView associated_data,
                      std::span<std::byte> message) const {
  gcm_context_data context;
  // The library writes no tag if it rejects an argument, so the initial value must not match.
  Tag expected_tag{~message[message.size() - kTagSize]};
  IMB_AES256_GCM_DEC(manager_, reinterpret_cast<const gcm_key_data*>(expanded_key_.data()),
                     &context, to_output_pointer(message), to_input_pointer(message),
                     message.size() - kTagSize, to_input_pointer(nonce),
                     to_input_pointer(associated_data), associated_data.size(),
                     to_output_pointer(expected_tag), kTagSize);
  return is_equal_in_constant_time(expected_tag, message.last(kTagSize));
}

}  // namespace mpdgram::crypto
