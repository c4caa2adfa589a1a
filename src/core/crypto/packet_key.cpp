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
    : subflow_secret_(
          derive_secret(secret.get_secret(sender).bytes, "mpdgram subflow", subflow_number)),
      aead_(derive_aead(secret.cipher, subflow_secret_, generation_)) {}

void PacketKey::seal_packet(PacketNumber number, std::span<std::byte> packet,
                            std::size_t header_size) {
  if (const std::uint64_t generation = number >> kKeyGenerationShift; generation != generation_) {
    aead_ = derive_aead(aead_.get_cipher(), subflow_secret_, generation);
    generation_ = generation;
  }
  aead_.seal(number, packet.first(header_size), packet.subspan(header_size));
}

bool PacketKey::open_packet(PacketNumber number, std::span<std::byte> packet,
                            std::size_t header_size) {
  if (packet.size() < header_size + kTagSize) {
    return false;
  }
  const auto open_with = [&](const Aead& aead) {
    return aead.open(number, packet.first(header_size), packet.subspan(header_size));
  };
  const std::uint64_t generation = number >> kKeyGenerationShift;
  if (generation == generation_) [[likely]] {
    return open_with(aead_);
  }
  Aead other_aead = derive_aead(aead_.get_cipher(), subflow_secret_, generation);
  if (!open_with(other_aead)) {
    return false;
  }
  if (generation > generation_) {
    aead_ = std::move(other_aead);
    generation_ = generation;
  }
  return true;
}

}  // namespace mpdgram::crypto
