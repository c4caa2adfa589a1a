#include "core/handshake/list_part.h"

#include <algorithm>

#include "core/crypto/hash.h"
#include "core/wire/byte_io.h"

namespace mpdgram::handshake {
namespace {

/// A query can be replayed after the list has changed, so each answer has a random salt.
crypto::Aead derive_part_key(const crypto::Secret& header_key, std::uint64_t salt) {
  return {crypto::Cipher::chacha20_poly1305,
          crypto::derive_secret(header_key.bytes, "mpdgram list part", salt)};
}

}  // namespace

SealedListPart seal_list_part(const crypto::Secret& header_key, std::string_view text,
                              std::uint32_t part_number, RandomSource& random) {
  if (part_number == 0) {
    return {};
  }
  text = text.substr(std::min((part_number - 1) * kListPartSize, text.size()), kListPartSize);
  SealedListPart part(text.size() + kListPartOverhead);
  const std::span bytes{part.data(), part.size()};
  const std::uint64_t salt = random.draw_integer();
  wire::ByteWriter writer{bytes};
  writer.write_integer<sizeof(salt)>(salt);
  writer.write_bytes(crypto::to_bytes(text));
  derive_part_key(header_key, salt).seal(0, {}, bytes.subspan(sizeof(salt)));
  return part;
}

std::optional<std::string> open_list_part(const crypto::Secret& header_key, SealedListPart part) {
  if (part.size() < kListPartOverhead) {
    return std::nullopt;
  }
  const std::span bytes{part.data(), part.size()};
  const auto salt = wire::ByteReader{bytes}.read_integer<std::uint64_t>();
  const std::span message = bytes.subspan(sizeof(salt));
  if (!derive_part_key(header_key, salt).open(0, {}, message)) {
    return std::nullopt;
  }
  return std::string{reinterpret_cast<const char*>(message.data()),
                     part.size() - kListPartOverhead};
}

}  // namespace mpdgram::handshake
