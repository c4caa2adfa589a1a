#include <gtest/gtest.h>

#include "connection/connection_pair.h"

namespace mpdgram::connection {
namespace {

void offer_list(ConnectionPair& pair, std::uint64_t version, const std::string& text) {
  pair.gateway.connection->offer_gateway_list(
      std::make_shared<PublishedGatewayList>(PublishedGatewayList{{version}, text}));
}

TEST(GatewayListExchangeTest, LatestListArrivesEncryptedDespiteLossAndReordering) {
  const std::string expected_text = std::string(700, 'b') + std::string(700, 'c');
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    ConnectionPair pair{{.seed = seed}};
    pair.open_paths(2);
    for (Link& link : pair.links) {
      link.jitter = 60ms;
      link.set_loss_ratio(0.2);
    }
    pair.filter = [](const LinkPacket& packet) {
      EXPECT_TRUE(std::ranges::search_n(packet.bytes, 8, std::byte{'b'}).empty());
      return true;
    };
    pair.robot.connection->announce_gateway_list(pair.now, {0});
    offer_list(pair, 1, std::string(2000, 'a'));
    pair.advance_time(400ms);
    offer_list(pair, 2, expected_text);
    bool has_arrived = false;
    pair.wait_until(
        [&] { return has_arrived |= pair.robot.connection->poll_gateway_list() == expected_text; },
        30s);
    EXPECT_TRUE(has_arrived) << "seed " << seed;
  }
}

TEST(GatewayListExchangeTest, DeliversNeitherOldNorOversizedList) {
  ConnectionPair pair;
  pair.open_paths(1);
  pair.robot.connection->announce_gateway_list(pair.now, {5});
  offer_list(pair, 5, "old");
  pair.advance_time(1s);
  offer_list(pair, 6, std::string(kMaxGatewayListTextSize + 1000, 'a'));
  pair.advance_time(20s);
  EXPECT_EQ(pair.robot.connection->poll_gateway_list(), std::nullopt);
  offer_list(pair, 7, "new");
  pair.advance_time(1s);
  EXPECT_EQ(pair.robot.connection->poll_gateway_list(), "new");
}

}  // namespace
}  // namespace mpdgram::connection
