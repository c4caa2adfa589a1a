#include "core/crypto/ipsec_mb_library.h"

#include <cpuid.h>
#include <dlfcn.h>

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "core/crypto/openssl_aead.h"

namespace mpdgram::crypto {
namespace {

/// A `Value` followed by bytes that absorb and reveal an overrun.
template <typename Value>
struct Guarded {
  Value value{};
  std::array<std::byte, 32768> guard{};

  [[nodiscard]] bool is_intact() const {
    return std::ranges::all_of(guard, [](std::byte byte) { return byte == std::byte{}; });
  }
};

bool passes_self_test(const GcmFunctions& functions) {
  // A full packet, so that the library uses all of its tables.
  constexpr std::size_t kTextSize = 1500;
  const Secret key{{std::byte{1}}};
  const Nonce nonce{std::byte{2}};
  const std::vector header(52, std::byte{3});
  const std::vector plaintext(kTextSize + kTagSize, std::byte{4});
  std::vector expected_message = plaintext;
  OpenSslAead{Cipher::aes_256_gcm, key}.seal(nonce, header, expected_message);

  const auto key_data = std::make_unique<Guarded<GcmKeyData>>();
  const auto context = std::make_unique<Guarded<GcmContextData>>();
  functions.expand_key(key.bytes.data(), &key_data->value);
  std::vector text(plaintext.begin(), plaintext.begin() + kTextSize);
  const auto yields_text = [&](GcmFunctions::Transform* transform, ByteView expected) {
    Tag tag{};
    transform(&key_data->value, &context->value, text.data(), text.data(), text.size(),
              nonce.data(), header.data(), header.size(), tag.data(), tag.size());
    return key_data->is_intact() && context->is_intact() &&
           std::ranges::equal(text, expected.first(kTextSize)) &&
           std::ranges::equal(tag, ByteView{expected_message}.last(kTagSize));
  };
  return yields_text(functions.encrypt, expected_message) &&
         yields_text(functions.decrypt, plaintext);
}

/// Clang's __builtin_cpu_supports has no name for VAES before version 18.
bool has_vaes() {
  unsigned unused = 0;
  unsigned features = 0;
  return __get_cpuid_count(7, 0, &unused, &unused, &features, &unused) != 0 &&
         (features & bit_VAES) != 0;
}

/// Returns the suffixes of the functions that this host can run, fastest first. Unlike the
/// library's feature flags, these tests include whether the kernel saves the vector registers.
std::vector<std::string> list_instruction_sets() {
  __builtin_cpu_init();
  if (!(__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
        __builtin_cpu_supports("sse4.2"))) {
    return {};
  }
  if (!(__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))) {
    return {"sse"};
  }
  if (!(__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("vpclmulqdq") && has_vaes())) {
    return {"avx_gen4", "sse"};
  }
  return {"vaes_avx512", "avx_gen4", "sse"};
}

template <typename Function>
bool find_function(void* library, const std::string& name, Function*& function) {
  function = reinterpret_cast<Function*>(dlsym(library, name.c_str()));
  return function != nullptr;
}

}  // namespace

std::optional<GcmFunctions> load_gcm_functions(const char* file_name) {
  void* library = dlopen(file_name, RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) {
    return std::nullopt;
  }
  for (const std::string& suffix : list_instruction_sets()) {
    GcmFunctions functions;
    if (find_function(library, "aes_gcm_pre_256_" + suffix, functions.expand_key) &&
        find_function(library, "aes_gcm_enc_256_" + suffix, functions.encrypt) &&
        find_function(library, "aes_gcm_dec_256_" + suffix, functions.decrypt) &&
        passes_self_test(functions)) {
      return functions;
    }
  }
  dlclose(library);
  return std::nullopt;
}

const GcmFunctions* get_installed_gcm_functions() {
  static const std::optional<GcmFunctions> functions = [] {
    const auto newer_functions = load_gcm_functions("libIPSec_MB.so.2");
    return newer_functions ? newer_functions : load_gcm_functions("libIPSec_MB.so.1");
  }();
  return functions ? &*functions : nullptr;
}

}  // namespace mpdgram::crypto
