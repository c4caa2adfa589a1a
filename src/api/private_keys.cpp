// The functions of mpdgram/keys.h that need the operating system, and those of authority_keys.h.

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "api/authority_keys.h"
#include "base/error.h"
#include "core/crypto/key_pair.h"
#include "core/crypto/key_text.h"
#include "mpdgram/keys.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/io/text_file.h"

namespace mpdgram {
namespace {

constexpr std::size_t kMaxKeyFileSize = 4096;

/// `prefix` selects the kind of key.
Result<PrivateKey> parse_private_key_file(const std::string& file_name, std::string_view text,
                                          std::string_view prefix) {
  const auto lines = split_content_lines(text);
  if (lines.empty()) {
    return make_error(ErrorCode::invalid_key,
                      "{}:1: no private key; create one with 'mpdgram keygen'", file_name);
  }
  const auto [line_number, line] = lines[0];
  PrivateKey key;
  if (crypto::decode_key(line, key.bytes)) {
    return make_error(ErrorCode::invalid_key,
                      "{}:{}: expected a private key, but found a public key", file_name,
                      line_number);
  }
  if (line.starts_with(kPrivateKeyPrefix) &&
      line.starts_with(kAuthorityKeyPrefix) != (prefix == kAuthorityKeyPrefix)) {
    return make_error(
        ErrorCode::invalid_key, "{}:{}: {}", file_name, line_number,
        prefix == kAuthorityKeyPrefix
            ? "expected an authority key, from 'mpdgram keygen --authority', but found an "
              "endpoint's key"
            : "expected an endpoint's key, but found an authority key, which must stay offline");
  }
  if (!line.starts_with(prefix) || !crypto::decode_key(line.substr(prefix.size()), key.bytes)) {
    return make_error(ErrorCode::invalid_key,
                      "{}:{}: invalid private key: expected '{}' and {} characters of base64",
                      file_name, line_number, prefix, crypto::kKeyTextSize);
  }
  if (lines.size() > 1) {
    return make_error(ErrorCode::invalid_key, "{}:{}: unexpected text after the private key",
                      file_name, lines[1].number);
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

/// Returns the result of `parse_text` for the file's content.
template <typename Key>
Result<Key> read_key_file(const std::filesystem::path& path, const auto& parse_text) {
  auto text = read_text_file(path, kMaxKeyFileSize);
  if (!text) {
    const auto& [message, code] = text.error();
    return make_error(code == ErrorCode::invalid_argument ? ErrorCode::invalid_key : code, "{}",
                      redact_private_keys(message));
  }
  Result<Key> key = parse_text(*text);
  crypto::wipe_text(*text);
  return key;
}

Result<PrivateKey> load_key_file(const std::filesystem::path& path, std::string_view prefix) {
  return read_key_file<PrivateKey>(path, [&](std::string_view text) {
    return parse_private_key_file(path.string(), text, prefix);
  });
}

Result<void> create_key_file(const std::filesystem::path& path, std::string_view text) {
  const int descriptor =
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    return io::make_system_error(path.string() + ": cannot create the key file");
  }
  if (const int error = write_and_close(descriptor, text); error != 0) {
    ::unlink(path.c_str());
    return io::make_system_error(path.string() + ": cannot write the key file", error);
  }
  return {};
}

Result<void> save_key_file(const std::filesystem::path& path, const PrivateKey& key,
                           std::string_view prefix) {
  std::string encoded_key = crypto::encode_key(key.bytes);
  std::string text;
  text.reserve(kMaxKeyFileSize);  // A reallocation would leave a copy that is not wiped.
  text.append(prefix).append(encoded_key).push_back('\n');
  crypto::wipe_text(encoded_key);
  auto result = create_key_file(path, text);
  crypto::wipe_text(text);
  return result;
}

}  // namespace

PrivateKey generate_private_key() {
  driver::SystemRandomSource random;
  return crypto::draw_private_key(random);
}

Result<PrivateKey> load_private_key(const std::filesystem::path& path) {
  return load_key_file(path, kPrivateKeyPrefix);
}

Result<void> save_private_key(const std::filesystem::path& path, const PrivateKey& key) {
  return save_key_file(path, key, kPrivateKeyPrefix);
}

Result<crypto::SigningKey> api::load_authority_key(const std::filesystem::path& path) {
  return load_key_file(path, kAuthorityKeyPrefix).map([](const PrivateKey& seed) {
    return crypto::SigningKey{seed};
  });
}

Result<void> api::save_authority_key(const std::filesystem::path& path,
                                     const crypto::SigningKey& key) {
  return save_key_file(path, key.seed, kAuthorityKeyPrefix);
}

Result<crypto::SigningKey> api::load_issuer_key(const std::filesystem::path& path) {
  return read_key_file<crypto::SigningKey>(
      path, [&](std::string_view text) -> Result<crypto::SigningKey> {
        if (const auto key = crypto::decode_pem(text)) {
          return *key;
        }
        return make_error(ErrorCode::invalid_key,
                          "{}: expected an unencrypted Ed25519 private key in PEM, as from "
                          "'mpdgram keygen --issuer'",
                          path.string());
      });
}

Result<void> api::save_issuer_key(const std::filesystem::path& path,
                                  const crypto::SigningKey& key) {
  std::string text = crypto::encode_pem(key);
  auto result = create_key_file(path, text);
  crypto::wipe_text(text);
  return result;
}

}  // namespace mpdgram
