#include <gtest/gtest.h>

#include "connection/connection_pair.h"

namespace mpdgram::connection {
namespace {

TEST(GatewayListExchangeTest, LatestIdentifiersArriveDespiteLossAndReordering) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    ConnectionPair pair{{.seed = seed}};
    pair.open_paths(2);
    for (Link& link : pair.links) {
      link.jitter = 60ms;
      link.set_loss_ratio(0.2);
    }
    for (std::uint64_t version = 1; version <= 5; ++version) {
      pair.robot.connection->announce_gateway_list(pair.now, {version});
      pair.gateway.connection->offer_gateway_list({10 + version});
      pair.advance_time(100ms);
    }
    pair.advance_time(30s);
    EXPECT_EQ(pair.robot.connection->poll_offered_gateway_list(), wire::GatewayListId{15}) << seed;
    EXPECT_EQ(pair.gateway.connection->get_gateway_list_exchange().get_robot_list_id(),
              wire::GatewayListId{5});
  }
}

TEST(GatewayListExchangeTest, GatewayAnnouncesEachListOnceUnlessRobotHasIt) {
  ConnectionPair pair;
  pair.open_paths(1);
  pair.robot.connection->announce_gateway_list(pair.now, {5});
  for (const auto& [version, is_announced] : {std::pair{5U, false}, {6, true}, {6, false}}) {
    pair.gateway.connection->offer_gateway_list({version});
    pair.advance_time(2s);
    EXPECT_EQ(pair.robot.connection->poll_offered_gateway_list().has_value(), is_announced);
  }
}

}  // namespace
}  // namespace mpdgram::connection
