#include <gtest/gtest.h>

#include "core/crypto/aead.h"
#include "core/crypto/key_pair.h"
#include "core/crypto/openssl_aead.h"
#include "crypto/crypto_test_support.h"

namespace mpdgram::crypto {
namespace {

TEST(HashTest, MatchesSha256VectorOfFips180) {
  EXPECT_EQ(compute_sha256({to_bytes("a"), {}, to_bytes("bc")}),
            parse_hex<32>("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"));
}

TEST(HashTest, MatchesHmacVectorOfRfc4231) {
  const Secret hmac =
      compute_hmac(to_bytes("Jefe"), {to_bytes("what do ya want "), to_bytes("for nothing?")});
  EXPECT_EQ(hmac.bytes,
            parse_hex<32>("5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843"));
}

TEST(KeyPairTest, MatchesVectorOfRfc7748) {
  const KeyPair key_pair{PrivateKey{
      parse_hex<32>("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a")}};
  const PublicKey peer_key{
      parse_hex<32>("de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f")};
  EXPECT_EQ(key_pair.get_public_key().bytes,
            parse_hex<32>("8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"));
  EXPECT_EQ(key_pair.compute_shared_secret(peer_key).value().bytes,
            parse_hex<32>("4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742"));
}

TEST(KeyPairTest, RejectsPeerKeysOfSmallOrder) {
  const KeyPair key_pair{generate_private_key()};
  int rejected_count = 0;
  for (const char* text : {"00", "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
                           "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
                           "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"}) {
    PublicKey key{parse_hex<32>(text)};
    for (int variant = 0; variant < 512; ++variant) {
      key.bytes.front() = static_cast<std::byte>(variant / 2);
      key.bytes.back() ^= std::byte{0x80};
      const bool is_rejected = !key_pair.compute_shared_secret(key);
      EXPECT_EQ(has_small_order(key), is_rejected) << to_string(key);
      rejected_count += is_rejected ? 1 : 0;
    }
  }
  EXPECT_EQ(rejected_count, 14);
}

class AeadTest : public testing::TestWithParam<Cipher> {};

TEST_P(AeadTest, EqualsOpenSslForEveryPayloadSize) {
  SeededRandomSource random{1};
  constexpr std::uint64_t kCounter = 0x0102030405060708;
  const Nonce nonce = parse_hex<12>(GetParam() == Cipher::aes_256_gcm ? "000000000102030405060708"
                                                                      : "000000000807060504030201");
  for (std::size_t payload_size = 0; payload_size <= 1472; ++payload_size) {
    const Secret key = draw_secret(random);
    const Bytes header = draw_bytes(random, random.draw_integer() % 1021);
    const Bytes plaintext = draw_bytes(random, payload_size + kTagSize);
    Bytes expected_message = plaintext;
    const OpenSslAead reference{GetParam(), key};
    reference.seal(nonce, header, expected_message);

    const Aead aead{GetParam(), key};
    Bytes message = plaintext;
    aead.seal(kCounter, header, message);
    ASSERT_EQ(message, expected_message) << "payload_size " << payload_size;
    ASSERT_TRUE(aead.open(kCounter, header, message));
    ASSERT_TRUE(reference.open(nonce, header, expected_message));
    ASSERT_EQ(message, expected_message);
    ASSERT_TRUE(std::equal(plaintext.begin(), plaintext.end() - kTagSize, message.begin()));
  }
}

TEST_P(AeadTest, RejectsMessageShorterThanTag) {
  Bytes message(kTagSize - 1);
  EXPECT_FALSE(Aead(GetParam(), Secret{}).open(0, {}, message));
}

INSTANTIATE_TEST_SUITE_P(Ciphers, AeadTest,
                         testing::Values(Cipher::aes_256_gcm, Cipher::chacha20_poly1305));

}  // namespace
}  // namespace mpdgram::crypto
