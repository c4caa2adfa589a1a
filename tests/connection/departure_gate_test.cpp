#include "core/endpoint/departure_gate.h"

#include <gtest/gtest.h>

#include "connection/connection_pair.h"

namespace mpdgram::connection {
namespace {

TEST(DepartureGateTest, RiseOfPathDelayRefusesNoSmallBatch) {
  ConnectionPair pair;
  pair.open_paths(1);
  ASSERT_EQ(pair.count_missed_datagrams(20), 0);
  endpoint::DepartureGate gate{*pair.gateway.connection};
  gate.set_limited(true);
  (void)gate.commit_timing(pair.now);
  pair.links[0].delay += 10ms;
  ASSERT_EQ(pair.count_missed_datagrams(20), 0);
  const std::vector<std::byte> bytes(1000);
  EXPECT_FALSE(gate.admit_offer(pair.now, std::array{Payload{bytes}}, {}));
  EXPECT_TRUE(gate.admit_offer(pair.now, std::array{Payload{bytes}.first(100)}, {}));
}

}  // namespace
}  // namespace mpdgram::connection
