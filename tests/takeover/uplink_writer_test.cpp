#include "takeover/operator/uplink_writer.h"

#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

TEST(UplinkWriterTest, EpochOfUnobservedRobotEndsWithOrdinaryResetBeforeNextOne) {
  FakeHost host;
  UplinkWriter writer{host, PeerId{}, "r1"};
  writer.write_connected(1);
  writer.set_reachability(false);
  host.events.clear();
  writer.write_connected(2);
  EXPECT_THAT(host.events,
              ElementsAre(Event{{}, 1, Reset{ResetReason::closed}}, Event{{}, 2, Connected{}},
                          Event{{}, 2, Reachability{false}}));
}

}  // namespace
}  // namespace mpdgram::takeover
