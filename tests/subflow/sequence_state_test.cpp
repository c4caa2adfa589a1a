#include "core/subflow/sequence_state.h"

#include <gtest/gtest.h>

namespace mpdgram::subflow {
namespace {

using enum wire::PacketType;

/// ISS is 500, GSS 509, GAR 505, ISR 900, GSR 1000, and the peer's Sequence Window 100.
class SequenceStateTest : public testing::Test {
 protected:
  SequenceStateTest() {
    sequence.start_receiving(900);
    sequence.record_packet({ack, 1000, 505});
  }

  [[nodiscard]] bool is_valid(const NumberedPacket& packet) const {
    return sequence.is_sequence_valid(packet, 100);
  }

  SequenceState sequence{500, 510};
};

TEST_F(SequenceStateTest, SequenceWindowIsOneQuarterBehindAndThreeQuartersAhead) {
  EXPECT_FALSE(is_valid({data, 975}));
  EXPECT_TRUE(is_valid({data, 976}));
  EXPECT_TRUE(is_valid({data, 1075}));
  EXPECT_FALSE(is_valid({data, 1076}));
}

TEST_F(SequenceStateTest, AcknowledgementMustBeOfRecentPacket) {
  EXPECT_FALSE(is_valid({ack, 1001, 499}));
  EXPECT_TRUE(is_valid({ack, 1001, 500}));
  EXPECT_TRUE(is_valid({ack, 1001, 509}));
  EXPECT_FALSE(is_valid({ack, 1001, 510}));
  const SequenceState advanced{0, 2 * kSequenceWindow};
  EXPECT_FALSE(advanced.is_acknowledgement_valid(kSequenceWindow - 1));
  EXPECT_TRUE(advanced.is_acknowledgement_valid(kSequenceWindow));
}

TEST_F(SequenceStateTest, ClosingPacketsMustBeNewest) {
  for (const auto type : {close_request, wire::PacketType::close, reset}) {
    EXPECT_TRUE(is_valid({type, 1001, 505}));
    EXPECT_FALSE(is_valid({type, 999, 505}));
    EXPECT_FALSE(is_valid({type, 1001, 504}));
  }
}

TEST_F(SequenceStateTest, SyncDoesNotAdvanceGreatestAcknowledgement) {
  sequence.record_packet({wire::PacketType::sync, 1001, 509});
  EXPECT_TRUE(is_valid({reset, 1002, 505}));
}

TEST_F(SequenceStateTest, DetectsReplays) {
  EXPECT_TRUE(sequence.is_replayed(1000));
  EXPECT_TRUE(sequence.is_replayed(899));
  EXPECT_FALSE(sequence.is_replayed(999));
  sequence.record_packet({data, 999 + ReceiveHistory::kWindowSize});
  EXPECT_TRUE(sequence.is_replayed(999));
}

}  // namespace
}  // namespace mpdgram::subflow
