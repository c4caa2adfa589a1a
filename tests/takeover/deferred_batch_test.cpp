#include "takeover/batch_guard.h"
#include "takeover/operator/relay_receiver.h"
#include "takeover/relay_fixture.h"

namespace mpdgram::takeover {
namespace {

class DeferredBatchTest : public RelayTest {
 protected:
  DeferredBatchTest() {
    grant_lease_to_alice();
    clear_records();
  }

  /// Receives the given datagrams of a `low` batch that has the sequence numbers 100 to 105.
  void receive_batch_part(std::initializer_list<SequenceNumber> sequences) {
    for (const SequenceNumber sequence : sequences) {
      Delivery delivery = make_delivery(kRobot, 2, {});
      delivery.sequence = sequence;
      delivery.deadline = kStart + 1s;
      delivery.starts_batch = sequence == 100;
      delivery.ends_batch = sequence == 105;
      handle_delivery(delivery);
      run_workers();
    }
  }
};

TEST_F(DeferredBatchTest, WholeBatchHasOneHighPlaceholder) {
  receive_batch_part({100, 101, 102, 103, 104, 105});
  ASSERT_THAT(operator_side.batch_sizes, ElementsAre(6, 1));
  EXPECT_EQ(operator_side.sent.front().options.priority, Priority::low);
  EXPECT_EQ(operator_side.sent.back().options.priority, Priority::high);
  const auto placeholder = operator_side.sent.back().decode_message<RelayedDatagram>();
  EXPECT_EQ(placeholder.part, RelayedPart::placeholder);
  EXPECT_EQ(placeholder.sequence, 100);
  EXPECT_EQ(placeholder.count, 6);
}

TEST_F(DeferredBatchTest, DroppedBatchLeavesNoPlaceholder) {
  operator_side.is_refusing = true;
  receive_batch_part({100, 101, 102, 103, 104, 105});
  operator_side.is_refusing = false;
  handle_event({kAlice, 1, Writable{}});
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(DeferredBatchTest, StatusFollowsPlaceholderAndDoesNotSplitBatch) {
  receive_batch_part({100, 101});
  receive_message(kRobot, kGrantToAlice);
  receive_batch_part({103, 104, 105});
  EXPECT_THAT(operator_side.batch_sizes, ElementsAre(1, 1, 5, 1));
  EXPECT_EQ(operator_side.sent.front().decode_message<RelayedDatagram>().count, 2);
  EXPECT_EQ(operator_side.sent.back().decode_message<RelayedDatagram>().count, 3);
}

TEST(PlaceholderTest, StandsForValidCountOfDatagrams) {
  RelayReceiver receiver;
  const auto receive_part = [&](RelayedPart part, SequenceNumber sequence, std::uint16_t count) {
    return receiver.handle_datagram(
        {.epoch = 1, .sequence = sequence, .part = part, .count = count}, {}, kStart);
  };
  EXPECT_FALSE(receive_part(RelayedPart::placeholder, 10, 0));
  EXPECT_FALSE(receive_part(RelayedPart::placeholder, 10, kMaxBatchSize + 1));
  EXPECT_FALSE(receive_part(RelayedPart::datagram, 10, 2));
  EXPECT_TRUE(receive_part(RelayedPart::placeholder, 10, 2));
  EXPECT_TRUE(receive_part(RelayedPart::deferred, 10, 1));
  EXPECT_TRUE(receive_part(RelayedPart::deferred, 11, 1));
  EXPECT_TRUE(receive_part(RelayedPart::datagram, 12, 1));
  EXPECT_EQ(receiver.take_lost_count(), 0);
}

TEST(BatchGuardTest, OnlyItsOwnPriorityInterruptsBatch) {
  const Delivery first{.channel = 1, .deadline = kStart, .ends_batch = false};
  const Delivery last{.channel = 1, .deadline = kStart, .starts_batch = false};
  BatchGuard guard;
  guard.record_delivery(first);
  guard.record_delivery({.channel = 2, .priority = Priority::high});
  EXPECT_FALSE(guard.is_interrupted(last));
  EXPECT_TRUE(guard.would_interrupt(first.priority, 2));
  guard.record_delivery({.channel = 2});
  EXPECT_TRUE(guard.is_interrupted(last));
  EXPECT_FALSE(guard.is_interrupted(first));
  guard.expire_batches(kStart + 1ms);
  EXPECT_TRUE(guard.is_interrupted(last));
  guard.expire_batches(kStart + kMaxLifetime + 1ms);
  EXPECT_FALSE(guard.is_interrupted(last));
}

}  // namespace
}  // namespace mpdgram::takeover
