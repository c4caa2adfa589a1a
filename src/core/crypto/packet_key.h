#pragma once

#include "base/path_slot.h"
#include "core/crypto/aead.h"
#include "core/crypto/connection_secret.h"

namespace mpdgram::crypto {

/// A key protects at most 2^22 packets: half of AES-GCM's limit in RFC 9001 section 6.6.
inline constexpr unsigned kKeyGenerationShift = 22;

/// Protects one direction of one subflow. A packet is `header | payload | tag`: the header is the
/// associated data, the payload is encrypted, and the packet number is the nonce.
///
/// The bits of the packet number above kKeyGenerationShift select the AEAD key, so keys rotate
/// without any signalling, and loss or reordering cannot desynchronize the two ends.
class PacketKey {
 public:
  /// A connection must not use a `subflow_number` for two subflows.
  PacketKey(const ConnectionSecret& secret, std::uint64_t subflow_number, Role sender);

  /// Encrypts the payload of `packet` in place and writes the tag to its last kTagSize bytes.
  /// `number` must increase from call to call.
  void seal_packet(PacketNumber number, std::span<std::byte> packet, std::size_t header_size) {
    if (number >> kKeyGenerationShift != generation_) [[unlikely]] {
      change_generation(number >> kKeyGenerationShift);
    }
    aead_.seal(number, packet.first(header_size), packet.subspan(header_size));
  }

  /// Decrypts the payload of `packet` in place. Returns false, with an unspecified payload and no
  /// change of state, if the packet is truncated or not authentic. A forged `number` costs at most
  /// one key derivation.
  [[nodiscard]] bool open_packet(PacketNumber number, std::span<std::byte> packet,
                                 std::size_t header_size) {
    if (packet.size() < header_size + kTagSize) {
      return false;
    }
    return number >> kKeyGenerationShift == generation_
               ? aead_.open(number, packet.first(header_size), packet.subspan(header_size))
               : open_other_generation(number, packet, header_size);
  }

  void prefetch_state(bool has_payload) const { aead_.prefetch_key(has_payload); }

 private:
  PacketKey(Cipher cipher, const Secret& subflow_secret);

  [[nodiscard]] bool open_other_generation(PacketNumber number, std::span<std::byte> packet,
                                           std::size_t header_size);
  void change_generation(std::uint64_t generation);

  [[no_unique_address]] Aead aead_;  ///< The key of `generation_`.
  std::uint64_t generation_ = 0;
  Secret subflow_secret_;
};

}  // namespace mpdgram::crypto
