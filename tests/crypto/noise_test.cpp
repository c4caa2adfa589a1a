// tests/e2e/test_noise_interoperability.py checks the handshake against another implementation.

#include "core/crypto/noise.h"

#include <gtest/gtest.h>

#include "crypto/crypto_test_support.h"

namespace mpdgram::crypto {
namespace {

constexpr std::size_t kPayloadSize = 10;

class NoiseTest : public testing::TestWithParam<Cipher> {
 public:
  void SetUp() override { ASSERT_TRUE(initiator.write_request(payload, request)); }

  [[nodiscard]] NoiseResponder make_responder() const {
    return {GetParam(), to_bytes("prologue"), responder_key};
  }

  ConnectionSecret write_response() {
    NoiseResponder responder = make_responder();
    EXPECT_EQ(responder.read_request(request, received_payload), initiator_key.get_public_key());
    EXPECT_EQ(received_payload, payload);
    return responder.write_response(response_payload, response, random);
  }

  SeededRandomSource random{3};
  KeyPair initiator_key{draw_private_key(random)};
  KeyPair responder_key{draw_private_key(random)};
  NoiseInitiator initiator{GetParam(), to_bytes("prologue"), initiator_key,
                           responder_key.get_public_key(), random};
  Bytes payload = draw_bytes(random, kPayloadSize);
  Bytes response_payload = draw_bytes(random, kPayloadSize);
  Bytes received_payload = Bytes(kPayloadSize);
  Bytes request = Bytes(kNoiseRequestOverhead + kPayloadSize);
  Bytes response = Bytes(kNoiseResponseOverhead + kPayloadSize);
};

TEST_P(NoiseTest, BothEndsDeriveEqualSecretsPerDirection) {
  const ConnectionSecret expected_secret = write_response();
  const auto secret = initiator.read_response(response, received_payload);
  ASSERT_TRUE(secret);
  EXPECT_EQ(received_payload, response_payload);
  EXPECT_EQ(secret->robot_secret.bytes, expected_secret.robot_secret.bytes);
  EXPECT_EQ(secret->gateway_secret.bytes, expected_secret.gateway_secret.bytes);
  EXPECT_NE(secret->robot_secret.bytes, secret->gateway_secret.bytes);
}

TEST_P(NoiseTest, ReplayedRequestYieldsOtherSecrets) {
  EXPECT_NE(write_response().robot_secret.bytes, write_response().robot_secret.bytes);
}

TEST_P(NoiseTest, RejectsRequestForOtherKeyOrPrologue) {
  NoiseResponder other_key{GetParam(), to_bytes("prologue"), KeyPair{draw_private_key(random)}};
  NoiseResponder other_prologue{GetParam(), to_bytes("other"), responder_key};
  EXPECT_FALSE(other_key.read_request(request, received_payload));
  EXPECT_FALSE(other_prologue.read_request(request, received_payload));
}

TEST_P(NoiseTest, RejectsRequestWithAnyCorruptedByte) {
  for (std::byte& byte : request) {
    byte ^= std::byte{0x80};
    EXPECT_FALSE(make_responder().read_request(request, received_payload));
    byte ^= std::byte{0x80};
  }
  request.pop_back();
  EXPECT_FALSE(make_responder().read_request(request, received_payload));
}

TEST_P(NoiseTest, RejectsEphemeralKeyOfSmallOrder) {
  std::fill_n(request.begin(), kKeySize, std::byte{0});
  EXPECT_FALSE(make_responder().read_request(request, received_payload));
}

TEST_P(NoiseTest, AcceptsResponseAfterCorruptedCopies) {
  write_response();
  for (std::byte& byte : response) {
    byte ^= std::byte{0x80};
    EXPECT_FALSE(initiator.read_response(response, received_payload));
    byte ^= std::byte{0x80};
  }
  EXPECT_TRUE(initiator.read_response(response, received_payload));
}

INSTANTIATE_TEST_SUITE_P(Ciphers, NoiseTest,
                         testing::Values(Cipher::aes_256_gcm, Cipher::chacha20_poly1305));

}  // namespace
}  // namespace mpdgram::crypto
