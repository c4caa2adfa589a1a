#include "api/client/client_state.h"

#include <gmock/gmock.h>

namespace mpdgram::api {
namespace {

class ClientStateTest : public testing::Test {
 protected:
  ClientStateTest() { state.add_event({.detail = Connected{}}); }

  void add_datagram(SequenceNumber sequence, TimePoint deadline) {
    claims->open_claim(sequence + 1);
    state.add_datagram(
        {}, {.claim = sequence + 1, .source = {.sequence = sequence}, .deadline = deadline},
        claims);
  }

  std::vector<EventDetail> poll_events() {
    std::vector<EventDetail> details;
    while (const auto event = state.poll_event()) {
      details.push_back(event->detail);
    }
    return details;
  }

  std::shared_ptr<ipc::ClaimTable> claims = std::make_shared<ipc::ClaimTable>(
      ipc::ClaimTable::map_memory(ipc::create_shared_memory().value()).value());
  ClientState state;
};

TEST_F(ClientStateTest, ReportsEveryDiscardedDatagramBeforeQueuedReset) {
  add_datagram(0, {});
  add_datagram(1, {});
  add_datagram(2, kNever);
  add_datagram(3, kNever);
  state.add_event({.detail = Reset{}});

  EXPECT_EQ(state.receive_datagram().value().sequence, 2);
  EXPECT_EQ(poll_events(), (std::vector<EventDetail>{Connected{}, Gap{0, 2}, Gap{3, 1}, Reset{}}));
  EXPECT_FALSE(state.receive_datagram());
  EXPECT_FALSE(state.has_output());
  EXPECT_EQ(state.get_statistics().datagrams.missed, 3);
}

TEST_F(ClientStateTest, InitialGapOmitsWhatPreviousAttachmentReported) {
  state.set_opening(true);
  state.add_initial_gap({}, 0, {0, 3});
  state.set_opening(false);
  add_datagram(3, kNever);
  EXPECT_TRUE(state.receive_datagram());
  state.reset_connections(ResetReason::daemon_lost);
  state.reset_connections(ResetReason::daemon_lost);  // A failed attempt to attach.
  state.add_event({.detail = Connected{}});
  state.add_initial_gap({}, 0, {0, 10});

  EXPECT_EQ(poll_events(), (std::vector<EventDetail>{Connected{}, Reset{ResetReason::daemon_lost},
                                                     Connected{}, Gap{4, 6}}));
}

TEST_F(ClientStateTest, RobotsLeaseChangeFollowsCommandsOfPreviousHolder) {
  ASSERT_EQ(state.add_peer({"gateway"}, true), PeerId{});
  add_datagram(0, kNever);
  state.add_event({.detail = LeaseChange{"supervisor"}});
  add_datagram(1, kNever);
  EXPECT_EQ(poll_events(), std::vector<EventDetail>{Connected{}});
  EXPECT_EQ(state.receive_datagram().value().sequence, 0);
  EXPECT_EQ(poll_events(), std::vector<EventDetail>{LeaseChange{"supervisor"}});

  state.add_event({.detail = LeaseChange{}});
  state.add_event({.detail = Reset{}});
  EXPECT_EQ(poll_events(), (std::vector<EventDetail>{LeaseChange{}, Gap{1, 1}, Reset{}}));
}

TEST_F(ClientStateTest, ReceivePausesOnceBeforeCommandsOfNextHolder) {
  ASSERT_EQ(state.add_peer({"gateway"}, true), PeerId{});
  for (const SequenceNumber sequence : {0, 1}) {
    state.add_event({.detail = LeaseChange{"holder"}});
    add_datagram(sequence, kNever);
  }
  for (const SequenceNumber sequence : {0, 1}) {
    EXPECT_FALSE(state.receive_datagram());
    EXPECT_TRUE(state.has_output());
    EXPECT_EQ(state.receive_datagram().value().sequence, sequence);
  }
}

TEST_F(ClientStateTest, PlannedResetWaitsForUnreadDatagrams) {
  const Reset reset{ResetReason::drained, true};
  add_datagram(0, kNever);
  state.add_event({.detail = reset});
  state.add_event({.epoch = 1, .detail = Connected{}});

  EXPECT_EQ(poll_events(), (std::vector<EventDetail>{Connected{}, Connected{}}));
  EXPECT_TRUE(state.receive_datagram());
  EXPECT_EQ(poll_events(), std::vector<EventDetail>{reset});
  EXPECT_FALSE(state.has_output());
}

}  // namespace
}  // namespace mpdgram::api
