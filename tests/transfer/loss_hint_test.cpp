#include <gmock/gmock.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

using testing::ElementsAre;

constexpr Load kFrames{.interval = 33ms, .payload_size = 12'000, .priority = Priority::low};
constexpr Load kTelemetry{.interval = 100ms, .payload_size = 200};

struct HintCounts {
  std::size_t lost = 0;
  std::size_t prompt = 0;  ///< Lost, and hinted within a round trip and 50 ms.
  std::size_t delayed = 0;
  std::size_t spurious = 0;  ///< Hinted and delivered.
};

/// Compares the robot's hints with what the gateway delivers.
class HintObserver : public TransferPair {
 public:
  explicit HintObserver(PairConfig config = {}) : TransferPair(std::move(config)) {
    advance_time(200ms);
    filter = [this](const Host& /*sender*/, const path::OutgoingPacket& packet) {
      if (packet.datagram_sequence) {
        const Link& forward = robot.links[packet.slot];
        const Link& reverse = gateway.links[packet.slot];
        const Duration mean_rtt =
            forward.delay + reverse.delay + (forward.jitter + reverse.jitter) / 2;
        due_times_[*packet.datagram_sequence] = now + mean_rtt + 50ms;
      }
      return !should_drop || !should_drop(packet);
    };
  }

  /// Applies to both directions of every path.
  void set_radio_links(Duration jitter, double loss_ratio) {
    for (Host* host : {&robot, &gateway}) {
      for (Link& link : host->links) {
        link.jitter = jitter;
        link.loss_ratio = loss_ratio;
        link.rate_mbps = 10;
      }
    }
  }

  HintCounts count_hints() {
    expect_complete_accounting(robot);
    for (const Delivery& delivery : gateway.deliveries) {
      due_times_.erase(delivery.sequence);
    }
    HintCounts counts{.lost = due_times_.size()};
    for (std::size_t index = 0; index < robot.events.size(); ++index) {
      const auto* hint = std::get_if<LossHint>(&robot.events[index]);
      for (std::uint64_t offset = 0; hint != nullptr && offset < hint->count; ++offset) {
        // A repeated hint finds no entry either.
        if (const auto entry = due_times_.extract(hint->first_sequence + offset)) {
          ++(robot.event_times[index] <= entry.mapped() ? counts.prompt : counts.delayed);
        } else {
          ++counts.spurious;
        }
      }
    }
    return counts;
  }

  std::function<bool(const path::OutgoingPacket&)> should_drop;

 private:
  std::map<SequenceNumber, TrueTime> due_times_;
};

TEST(LossHintTest, RandomLossInBothDirectionsIsHintedPromptlyAndRarelyFalsely) {
  for (const Load& load :
       {kFrames, Load{.interval = 33ms, .batch_size = 10},
        Load{.interval = 20ms, .payload_size = 100, .priority = Priority::high}}) {
    for (const PairConfig& config : {PairConfig{}, PairConfig{.path_delays = {25ms}}}) {
      HintObserver pair{config};
      pair.set_loss_ratio(0, 0.01);
      pair.set_loss_ratio(1, 0.01);
      pair.offer_load(pair.robot, 40s, load);
      const HintCounts counts = pair.count_hints();
      EXPECT_GT(counts.lost, 10U);
      EXPECT_EQ(counts.prompt + counts.delayed, counts.lost);
      EXPECT_LE(counts.delayed, counts.lost / 10);
      EXPECT_LE(counts.spurious, counts.lost / 10);
    }
  }
}

TEST(LossHintTest, SparseTrafficAndBatchesAreHintedPromptlyDespiteJitter) {
  for (const Load& load : {kTelemetry, Load{.interval = 100ms, .payload_size = 6000},
                           Load{.interval = 33ms, .batch_size = 10}}) {
    HintObserver pair{{.path_delays = {25ms}}};
    pair.set_radio_links(10ms, 0.005);
    pair.offer_load(pair.robot, 4000 * load.interval, load);
    const HintCounts counts = pair.count_hints();
    EXPECT_GT(counts.lost, 10U);
    EXPECT_EQ(counts.prompt + counts.delayed, counts.lost);
    EXPECT_LE(counts.delayed, counts.lost / 10);
    EXPECT_LE(counts.spurious, counts.lost / 10);
  }
}

TEST(LossHintTest, LossOfSingleReportsCausesNoHint) {
  for (const PairConfig& config : {PairConfig{}, PairConfig{.path_delays = {25ms}}}) {
    TransferPair pair{config};
    int report_count = 0;
    pair.filter = [&](const Host& sender, const path::OutgoingPacket& /*packet*/) {
      return &sender == &pair.robot || ++report_count % 7 != 0;
    };
    pair.offer_load(pair.robot, 30s, kTelemetry);
    EXPECT_GT(report_count, 100);
    EXPECT_THAT(pair.robot.get_events<LossHint>(), testing::IsEmpty());
  }
}

TEST(LossHintTest, LastFragmentOfLastFrameIsHinted) {
  HintObserver pair;
  pair.offer_load(pair.robot, 1s, kFrames);
  pair.should_drop = [](const path::OutgoingPacket& packet) {
    return packet.datagram_sequence && packet.payload.size() < 1000;
  };
  pair.send_batch(pair.robot, kFrames);
  EXPECT_THAT(pair.count_hints(), testing::FieldsAre(1, 1, 0, 0));
}

TEST(LossHintTest, OutageOfAllPathsIsHintedWithoutFeedback) {
  HintObserver pair;
  pair.offer_load(pair.robot, 1s, kFrames);
  pair.robot.links[0].loss_ratio = pair.robot.links[1].loss_ratio = 1;
  pair.offer_load(pair.robot, 300ms, kFrames);
  pair.robot.links[0].loss_ratio = pair.robot.links[1].loss_ratio = 0;
  const HintCounts counts = pair.count_hints();
  EXPECT_GT(counts.lost, 2U);
  EXPECT_EQ(counts.prompt + counts.delayed, counts.lost);
  EXPECT_LE(counts.delayed, 1U);
}

TEST(LossHintTest, LateArrivalIsHinted) {
  HintObserver pair{{.path_delays = {15ms}}};
  pair.robot.links[0].delay = 27ms;
  ASSERT_EQ(pair.send_batch(pair.robot, {.lifetime = 40ms}), std::nullopt);
  EXPECT_THAT(pair.count_hints(), testing::FieldsAre(1, 1, 0, 0));
}

TEST(LossHintTest, DatagramsOnClosedPathAreHinted) {
  HintObserver pair;
  pair.send_batch(pair.robot, {.priority = Priority::high});
  pair.close_path(pair.robot.links[0].datagram_count == 1 ? 0 : 1);
  EXPECT_THAT(pair.count_hints(), testing::FieldsAre(1, 1, 0, 0));
}

TEST(LossHintTest, RelayReportNamesEachTransmittedSendIdOnceAlsoAfterItsOutcome) {
  HintObserver pair;
  pair.send_batch(pair.robot, {.batch_size = 3});
  ASSERT_NE(pair.send_batch(pair.robot, {.lifetime = 0s}), std::nullopt);
  pair.advance_time(1500ms);
  ASSERT_EQ(pair.robot.count_outcomes(Outcome::delivered), 3U);
  pair.send_batch(pair.robot, {.batch_size = 2, .priority = Priority::high});
  pair.robot.transfer->report_loss(1, 3);
  pair.robot.transfer->report_loss(2, std::numeric_limits<std::uint64_t>::max());
  pair.advance_time(0s);
  EXPECT_THAT(pair.robot.get_events<LossHint>(), ElementsAre(LossHint{1, 2, 1}, LossHint{4, 2, 3}));
}

}  // namespace
}  // namespace mpdgram::connection
