#include "mpdgram/keys.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include <openssl/evp.h>

#include "base/error.h"
#include "base/text_file.h"
#include "crypto/hash.h"
#include "crypto/key_pair.h"
#include "crypto/openssl_support.h"
#include "crypto/system_random_source.h"

namespace mpdgram {
namespace {

constexpr std::size_t kKeyTextSize = 44;
constexpr std::size_t kMaxKeyFileSize = 4096;
/// Any 32 bytes are a valid key of either kind, so only this tells a private key from a public one.
constexpr std::string_view kPrivateKeyPrefix = "mpdgram-private-key:";
using KeyBytes = std::array<std::byte, kKeySize>;

void wipe_text(std::string& text) { crypto::wipe_bytes(std::as_writable_bytes(std::span{text})); }

std::string encode_key(const KeyBytes& key) {
  std::string text(kKeyTextSize + 1, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), crypto::to_input_pointer(key),
                  kKeySize);
  text.pop_back();
  return text;
}

/// Accepts only the canonical encoding, so that each key has one text form.
bool decode_key(std::string_view text, KeyBytes& key) {
  std::array<std::byte, kKeySize + 1> padded_key{};
  if (text.size() != kKeyTextSize ||
      EVP_DecodeBlock(crypto::to_output_pointer(padded_key),
                      crypto::to_input_pointer(crypto::to_bytes(text)), kKeyTextSize) < 0) {
    return false;
  }
  std::copy_n(padded_key.begin(), kKeySize, key.begin());
  crypto::wipe_bytes(padded_key);
  std::string canonical_text = encode_key(key);
  const bool is_canonical = canonical_text == text;
  wipe_text(canonical_text);
  return is_canonical;
}

Result<PrivateKey> parse_private_key_file(const std::string& file_name, std::string_view text) {
  const auto lines = split_content_lines(text);
  if (lines.empty()) {
    return make_error("{}:1: no private key; create one with 'mpdgram keygen'", file_name);
  }
  const auto [line_number, line] = lines[0];
  PrivateKey key;
  if (decode_key(line, key.bytes)) {
    return make_error("{}:{}: expected a private key, but found a public key", file_name,
                      line_number);
  }
  if (!line.starts_with(kPrivateKeyPrefix) ||
      !decode_key(line.substr(kPrivateKeyPrefix.size()), key.bytes)) {
    return make_error("{}:{}: invalid private key: expected '{}' and {} characters of base64",
                      file_name, line_number, kPrivateKeyPrefix, kKeyTextSize);
  }
  if (lines.size() > 1) {
    return make_error("{}:{}: unexpected text after the private key", file_name, lines[1].number);
  }
  return key;
}

/// Writes `text`, flushes the file and closes `descriptor`. Returns 0 or an errno value.
int write_and_close(int descriptor, std::string_view text) {
  ssize_t written_size = 0;
  while (!text.empty() && (written_size = ::write(descriptor, text.data(), text.size())) > 0) {
    text.remove_prefix(static_cast<std::size_t>(written_size));
  }
  const int error = text.empty() && ::fsync(descriptor) == 0 ? 0 : errno;
  ::close(descriptor);
  return error;
}

}  // namespace

PrivateKey generate_private_key() {
  crypto::SystemRandomSource random;
  return crypto::draw_private_key(random);
}

PublicKey derive_public_key(const PrivateKey& key) { return crypto::KeyPair{key}.get_public_key(); }

std::string to_string(const PublicKey& key) { return encode_key(key.bytes); }

Result<PublicKey> parse_public_key(std::string_view text) {
  if (text.starts_with(kPrivateKeyPrefix)) {
    return make_error(
        "expected a public key, but found a private key; 'mpdgram keygen --public FILE' prints the "
        "public one");
  }
  PublicKey key;
  if (!decode_key(text, key.bytes)) {
    return make_error(
        "invalid public key of {} characters: expected {} characters of base64 ending in '='",
        text.size(), kKeyTextSize);
  }
  return key;
}

Result<PrivateKey> load_private_key(const std::filesystem::path& path) {
  auto text = read_text_file(path, kMaxKeyFileSize);
  if (!text) {
    return tl::unexpected{text.error()};
  }
  auto key = parse_private_key_file(path.string(), *text);
  wipe_text(*text);
  return key;
}

Result<void> save_private_key(const std::filesystem::path& path, const PrivateKey& key) {
  const int descriptor =
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    const std::string cause = std::generic_category().message(errno);
    return make_error("{}: cannot create the key file: {}", path.string(), cause);
  }
  std::string encoded_key = encode_key(key.bytes);
  std::string text;
  text.reserve(kMaxKeyFileSize);  // A reallocation would leave a copy that is not wiped.
  text.append(kPrivateKeyPrefix).append(encoded_key).push_back('\n');
  wipe_text(encoded_key);
  const int error = write_and_close(descriptor, text);
  wipe_text(text);
  if (error != 0) {
    ::unlink(path.c_str());
    return make_error("{}: cannot write the key file: {}", path.string(),
                      std::generic_category().message(error));
  }
  return {};
}

}  // namespace mpdgram
