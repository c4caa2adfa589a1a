#pragma once

// Ownership and error checks for the calls into C libraries.

#include <cstddef>
#include <cstdio>
#include <memory>
#include <span>

#include <openssl/err.h>

namespace mpdgram::crypto {

template <auto FreeFunction>
struct FunctionDeleter {
  void operator()(auto* object) const { FreeFunction(object); }
};

template <typename Object, auto FreeFunction>
using OwnedPointer = std::unique_ptr<Object, FunctionDeleter<FreeFunction>>;

/// Aborts unless `has_succeeded`. For operations that no input can make fail: only a lack of memory
/// or entropy or a broken installation can, and continuing could transmit plaintext.
inline void require_success(bool has_succeeded, const char* operation) {
  if (!has_succeeded) {
    ERR_print_errors_fp(stderr);
    OPENSSL_die(operation, __FILE__, __LINE__);
  }
}

inline const unsigned char* to_input_pointer(std::span<const std::byte> bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

inline unsigned char* to_output_pointer(std::span<std::byte> bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

}  // namespace mpdgram::crypto
