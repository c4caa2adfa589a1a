#include "core/crypto/packet_key.h"

#include <gtest/gtest.h>

#include "crypto/crypto_test_support.h"

namespace mpdgram::crypto {
namespace {

constexpr std::size_t kHeaderSize = 28;
constexpr std::size_t kPacketSize = kHeaderSize + 20 + kTagSize;
constexpr std::uint64_t kSubflowNumber = 8;
constexpr PacketNumber kGenerationSize = PacketNumber{1} << kKeyGenerationShift;

class PacketKeyTest : public testing::TestWithParam<Cipher> {
 public:
  Bytes seal_packet(PacketNumber number) {
    Bytes packet = plaintext;
    sender.seal_packet(number, packet, kHeaderSize);
    return packet;
  }

  bool can_open(PacketKey& key, PacketNumber number, Bytes packet) const {
    return key.open_packet(number, packet, kHeaderSize) &&
           std::equal(plaintext.begin(), plaintext.end() - kTagSize, packet.begin());
  }

  SeededRandomSource random{2};
  ConnectionSecret secret{GetParam(), draw_secret(random), draw_secret(random)};
  Bytes plaintext = draw_bytes(random, kPacketSize);
  PacketKey sender{secret, kSubflowNumber, Role::robot};
  PacketKey receiver{secret, kSubflowNumber, Role::robot};
};

TEST_P(PacketKeyTest, EncryptsPayloadAndLeavesHeaderReadable) {
  const Bytes packet = seal_packet(5);
  EXPECT_EQ(std::ranges::mismatch(packet, plaintext).in1 - packet.begin(), kHeaderSize);
  EXPECT_TRUE(can_open(receiver, 5, packet));
}

TEST_P(PacketKeyTest, RejectsEveryFlippedBit) {
  const Bytes packet = seal_packet(5);
  for (std::size_t bit_index = 0; bit_index < 8 * kPacketSize; ++bit_index) {
    Bytes corrupted = packet;
    corrupted[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    EXPECT_FALSE(receiver.open_packet(5, corrupted, kHeaderSize)) << "bit_index " << bit_index;
  }
}

TEST_P(PacketKeyTest, RejectsEveryTruncation) {
  for (Bytes packet = seal_packet(5); !packet.empty();) {
    packet.pop_back();
    Bytes copy = packet;
    EXPECT_FALSE(receiver.open_packet(5, copy, kHeaderSize));
  }
}

TEST_P(PacketKeyTest, RejectsOtherNumberSubflowOrDirection) {
  const Bytes packet = seal_packet(5);
  PacketKey other_subflow{secret, kSubflowNumber + 1, Role::robot};
  PacketKey other_direction{secret, kSubflowNumber, Role::gateway};
  EXPECT_FALSE(can_open(receiver, 6, packet));
  EXPECT_FALSE(can_open(other_subflow, 5, packet));
  EXPECT_FALSE(can_open(other_direction, 5, packet));
}

TEST_P(PacketKeyTest, UsesNewKeyForEachGeneration) {
  const Secret subflow_secret =
      derive_secret(secret.robot_secret.bytes, "mpdgram subflow", kSubflowNumber);
  const Aead first_key{GetParam(), derive_secret(subflow_secret.bytes, "mpdgram packet", 0)};
  const auto uses_first_key = [&](PacketNumber number) {
    Bytes packet = seal_packet(number);
    const std::span bytes{packet};
    return first_key.open(number, bytes.first(kHeaderSize), bytes.subspan(kHeaderSize));
  };
  EXPECT_TRUE(uses_first_key(kGenerationSize - 1));
  EXPECT_FALSE(uses_first_key(kGenerationSize));
}

TEST_P(PacketKeyTest, OpensPacketsReorderedAcrossRotation) {
  const Bytes earlier_packet = seal_packet(kGenerationSize - 1);
  const Bytes later_packet = seal_packet(kGenerationSize);
  EXPECT_TRUE(can_open(receiver, kGenerationSize, later_packet));
  EXPECT_TRUE(can_open(receiver, kGenerationSize - 1, earlier_packet));
  EXPECT_TRUE(can_open(receiver, kGenerationSize + 1, seal_packet(kGenerationSize + 1)));
}

TEST_P(PacketKeyTest, SurvivesForgedNumberOfLaterGeneration) {
  const Bytes packet = seal_packet(5);
  EXPECT_FALSE(can_open(receiver, ~PacketNumber{0}, packet));
  EXPECT_TRUE(can_open(receiver, 5, packet));
}

TEST_P(PacketKeyTest, MultipathHmacDependsOnSenderAndMessage) {
  const auto hmac = compute_multipath_hmac(secret, Role::robot, to_bytes("a"));
  EXPECT_NE(hmac, compute_multipath_hmac(secret, Role::gateway, to_bytes("a")));
  EXPECT_NE(hmac, compute_multipath_hmac(secret, Role::robot, to_bytes("b")));
}

INSTANTIATE_TEST_SUITE_P(Ciphers, PacketKeyTest,
                         testing::Values(Cipher::aes_256_gcm, Cipher::chacha20_poly1305));

}  // namespace
}  // namespace mpdgram::crypto
