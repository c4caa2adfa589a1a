#include "core/crypto/packet_key.h"

#include <utility>

#include "core/crypto/hash.h"

namespace mpdgram::crypto {
namespace {

Aead derive_aead(Cipher cipher, const Secret& subflow_secret, std::uint64_t generation) {
  return {cipher, derive_secret(subflow_secret.bytes, "mpdgram packet", generation)};
}

}  // namespace

PacketKey::PacketKey(const ConnectionSecret& secret, std::uint64_t subflow_number, Role sender)
    : PacketKey(secret.cipher,
                derive_secret(secret.get_secret(sender).bytes, "mpdgram subflow", subflow_number)) {
}

PacketKey::PacketKey(Cipher cipher, const Secret& subflow_secret)
    : aead_(derive_aead(cipher, subflow_secret, 0)), subflow_secret_(subflow_secret) {}

void PacketKey::change_generation(std::uint64_t generation) {
  aead_ = derive_aead(aead_.get_cipher(), subflow_secret_, generation);
  generation_ = generation;
}

bool PacketKey::open_other_generation(PacketNumber number, std::span<std::byte> packet,
                                      std::size_t header_size) {
  const std::uint64_t generation = number >> kKeyGenerationShift;
  Aead other_aead = derive_aead(aead_.get_cipher(), subflow_secret_, generation);
  if (!other_aead.open(number, packet.first(header_size), packet.subspan(header_size))) {
    return false;
  }
  if (generation > generation_) {
    aead_ = std::move(other_aead);
    generation_ = generation;
  }
  return true;
}

}  // namespace mpdgram::crypto
