#include "mpdgram/keys.h"

#include "api/c/arguments.h"
#include "runtime/driver/openssl_check.h"

namespace mpdgram::api::c {
extern "C" {

mpdgram_status mpdgram_generate_private_key(mpdgram_private_key* key) {
  return guard_call([&] {
    unwrap_result(driver::check_openssl_algorithms());
    *require_pointer(key, "key") = std::bit_cast<mpdgram_private_key>(generate_private_key().bytes);
  });
}

mpdgram_status mpdgram_load_private_key(const char* path, mpdgram_private_key* key) {
  return guard_call([&] {
    const auto loaded_key = unwrap_result(load_private_key(require_pointer(path, "path")));
    *require_pointer(key, "key") = std::bit_cast<mpdgram_private_key>(loaded_key.bytes);
  });
}

mpdgram_status mpdgram_save_private_key(const char* path, const mpdgram_private_key* key) {
  return guard_call([&] {
    unwrap_result(save_private_key(require_pointer(path, "path"), read_private_key(key, "key")));
  });
}

mpdgram_status mpdgram_derive_public_key(const mpdgram_private_key* private_key,
                                         mpdgram_public_key* public_key) {
  return guard_call([&] {
    unwrap_result(driver::check_openssl_algorithms());
    const auto derived_key = derive_public_key(read_private_key(private_key, "private_key"));
    *require_pointer(public_key, "public_key") = std::bit_cast<mpdgram_public_key>(derived_key);
  });
}

mpdgram_status mpdgram_parse_public_key(const char* text, mpdgram_public_key* key) {
  return guard_call([&] {
    const auto parsed_key = unwrap_result(parse_public_key(require_pointer(text, "text")));
    *require_pointer(key, "key") = std::bit_cast<mpdgram_public_key>(parsed_key);
  });
}

mpdgram_status mpdgram_format_public_key(const mpdgram_public_key* key,
                                         char text[MPDGRAM_KEY_TEXT_SIZE]) {
  return guard_call([&] {
    const auto formatted = to_string(std::bit_cast<PublicKey>(*require_pointer(key, "key")));
    const auto length = formatted.copy(require_pointer(text, "text"), MPDGRAM_KEY_TEXT_SIZE - 1);
    text[length] = '\0';
  });
}

}  // extern "C"
}  // namespace mpdgram::api::c
