#include "takeover/operator/takeover_client.h"

#include "takeover/offline_robot.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

TEST(TakeoverClientTest, DoesNotRuleOutExemptChannelsOfSilentRobot) {
  TimePoint now = kStart;
  OfflineStation station{now};
  FakeHost host;
  TakeoverClient client{now, {"r1", SessionId{7}, 5s}, station.get_endpoint(), host};
  const EncodedMessage status = encode_control_message(
      LeaseStatus{.session = SessionId{7}, .remaining_time = 3s, .operator_name = "alice"});
  for (const SequenceNumber sequence : {0, 1}) {  // The second status selects the robot.
    now += kTickInterval;
    const EncodedMessage message = encode_control_message(RelayedMessage{1, status});
    client.handle_delivery({{}, 1, sequence, kControlChannel, now, now + 50ms, message});
  }
  EXPECT_FALSE(client.may_have_exempt_channels());
  client.handle_tick(now += 500ms);
  EXPECT_TRUE(client.may_have_exempt_channels());
}

}  // namespace
}  // namespace mpdgram::takeover
