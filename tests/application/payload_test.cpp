#include "lab/application/payload.h"

#include <gtest/gtest.h>

namespace mpdgram::application {
namespace {

class PayloadTest : public testing::Test {
 public:
  PayloadTest() { write_payload(id, 0, payload); }

  std::vector<scenario::Traffic> flows{{.size_bytes = {90, 110}}, {.size_bytes = {90, 110}}};
  history::DatagramId id{{history::ProcessRole::gateway, 3, 2}, 2999, 123456};
  std::vector<std::byte> payload{get_payload_size(id, flows[0])};
};

TEST_F(PayloadTest, BelongsToChannelOfItsFlow) {
  flows[0].channel = 1;
  EXPECT_EQ(verify_payload(payload, 1, flows), id);
  EXPECT_EQ(verify_payload(payload, 0, flows), std::nullopt);
}

TEST_F(PayloadTest, YieldsItsIdentifier) { EXPECT_EQ(verify_payload(payload, 0, flows), id); }

TEST_F(PayloadTest, DetectsChangeOfAnyByte) {
  for (std::byte& byte : payload) {
    byte ^= std::byte{1};
    EXPECT_EQ(verify_payload(payload, 0, flows), std::nullopt);
    byte ^= std::byte{1};
  }
}

TEST_F(PayloadTest, DetectsTruncation) {
  while (!payload.empty()) {
    payload.pop_back();
    EXPECT_EQ(verify_payload(payload, 0, flows), std::nullopt);
  }
}

TEST_F(PayloadTest, DetectsWrongChannel) {
  EXPECT_EQ(verify_payload(payload, 1, flows), std::nullopt);
  EXPECT_EQ(verify_payload(payload, 2, flows), std::nullopt);
}

TEST_F(PayloadTest, RoundsSmallSizeUp) {
  EXPECT_EQ(get_payload_size(id, {.size_bytes = {1, 1}}), kMinTestPayloadSize);
}

}  // namespace
}  // namespace mpdgram::application
