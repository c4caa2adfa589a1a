// Planned moves from a gateway whose applications and relay hold receipts.

#include <gtest/gtest.h>

#include "api/receipt.h"
#include "endpoint/test_fleet.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::endpoint {
namespace {

class MoveReaderTest : public testing::Test, public api::ForwardingReceiver {
 protected:
  enum class ReaderKind : std::uint8_t {
    client,
    stopped_client,
    stopped_socket,  ///< Of a UDP channel with receipts.
    remote_socket,
    relay
  };

  struct Reader {
    ChannelId channel = 0;
    ReaderKind kind = ReaderKind::client;
    Duration delay = 1ms;
  };

  struct ChannelResult {
    int refused_count = 0;
    int lost_count = 0;  ///< Accepted, and taken by no gateway.
    TimePoint last_old_read_time;
    TimePoint first_new_take_time = kNever;
  };

  MoveReaderTest() {
    fleet.start_all();
    old_gateway = &fleet.gateways[robot.get_gateway_index()];
    old_gateway->is_reading = false;
    fleet.delivery_observer = [this](TestNode& /*node*/, const Datagram& datagram) {
      ChannelResult& result = results[datagram.channel];
      --result.lost_count;
      result.first_new_take_time = std::min(result.first_new_take_time, fleet.get_time());
    };
  }

  std::optional<TakenDatagram> take_datagram() override {
    return old_gateway->core->take_datagram(fleet.get_time());
  }
  void settle_datagram(const DeliveryId& id, Disposition disposition) override {
    (void)old_gateway->core->settle_datagram(id, disposition);
  }
  void release_datagram(const DeliveryId& id, ReadResult result) override {
    (void)old_gateway->core->release_datagram(id, result);
  }

  /// Makes the old gateway a relay whose own applications read `channels`.
  void start_relay(std::initializer_list<ChannelId> channels) {
    ChannelSet set;
    for (const ChannelId channel : channels) {
      set.set(channel);
    }
    old_gateway->get_core().set_application_channels(fleet.get_time(), PeerId{}, set);
    old_gateway->get_core().set_downlink_source(fleet.get_time(), PeerId{},
                                                DownlinkSource::relay_finished);
  }

  void offer_datagram(const Reader& reader, const api::Receipt& receipt, Duration lifetime) {
    const bool can_stop =
        reader.kind == ReaderKind::stopped_client || reader.kind == ReaderKind::stopped_socket;
    if (can_stop && fleet.get_time() >= stop_time) {
      receipts.emplace(fleet.get_time() + lifetime, std::pair{reader, receipt});
      return;
    }
    api::Receipt copy = reader.kind == ReaderKind::relay ? receipt.make_relay_copy() : receipt;
    if (reader.kind == ReaderKind::remote_socket) {
      copy.mark_unknown();
    }
    const ReaderKind kind = can_stop ? ReaderKind::client : reader.kind;
    receipts.emplace(fleet.get_time() + reader.delay,
                     std::pair{Reader{reader.channel, kind}, copy});
  }

  void run_readers(const std::vector<Reader>& readers) {
    while (const auto taken = take_datagram()) {
      --results[taken->id.channel].lost_count;
      const api::Receipt receipt{*this, taken->id};
      for (const Reader& reader : readers) {
        if (reader.channel == taken->id.channel) {
          offer_datagram(reader, receipt, taken->datagram.remaining_lifetime);
        }
      }
    }
    if (!old_gateway->get_core().take_waiting_robots().empty() && withdraws_copies) {
      withdrawn_count += std::erase_if(receipts, [](const auto& entry) {
        const auto& [reader, receipt] = entry.second;
        return (!receipt.is_pending() && reader.kind != ReaderKind::stopped_socket) ||
               (reader.kind == ReaderKind::stopped_client && !receipt.is_only_copy());
      });
    }
    while (!receipts.empty() && receipts.begin()->first <= fleet.get_time()) {
      const auto& [reader, receipt] = receipts.begin()->second;
      if (reader.kind == ReaderKind::client) {
        results[reader.channel].last_old_read_time = fleet.get_time();
      }
      if (reader.kind == ReaderKind::client || reader.kind == ReaderKind::relay) {
        receipt.confirm();
      } else if (reader.kind == ReaderKind::stopped_socket) {
        receipt.mark_stalled();
      }
      receipts.erase(receipts.begin());
    }
    fleet.flush_node(*old_gateway);
  }

  /// Offers one datagram of each flow every 10 ms, and drains the old gateway after 3 s. A stopped
  /// client stops 500 ms before that.
  void run_drain(const std::vector<SendOptions>& flows, const std::vector<Reader>& readers) {
    stop_time = fleet.get_time() + 2500ms;
    for (int time_ms = 0; time_ms < 10000; ++time_ms) {
      if (time_ms == 3000) {
        old_gateway->core->close(fleet.get_time());
      }
      if (time_ms < 7000 && time_ms % 10 == 0) {
        for (const SendOptions& options : flows) {
          ChannelResult& result = results[options.channel];
          ++(robot.get_core().send_batch(fleet.get_time(), std::array<Payload, 1>{}, options)
                 ? result.lost_count
                 : result.refused_count);
        }
        fleet.flush_node(robot);
      }
      run_readers(readers);
      fleet.run_for(1ms);
    }
    ASSERT_EQ(robot.find_events<Connected>().size(), 2U);
  }

  [[nodiscard]] Duration get_hold_time(ChannelId channel) {
    return results[channel].first_new_take_time - robot.find_events<Connected>().back().time;
  }

  void expect_prompt_move(ChannelId channel, Duration max_hold_time = 50ms) {
    EXPECT_EQ(results[channel].refused_count, 0);
    EXPECT_EQ(results[channel].lost_count, 0);
    EXPECT_LT(get_hold_time(channel), max_hold_time);
  }

  TestFleet fleet{{.gateway_count = 2, .path_delays = {10ms}}};
  TestRobot& robot = fleet.robots[0];
  TestGateway* old_gateway = nullptr;
  TimePoint stop_time;
  bool withdraws_copies = true;
  std::size_t withdrawn_count = 0;
  std::map<ChannelId, ChannelResult> results;
  std::multimap<TimePoint, std::pair<Reader, api::Receipt>> receipts;  ///< By their end.
};

TEST_F(MoveReaderTest, MoveWaitsForSlowerOfTwoReaders) {
  run_drain({{.channel = 4}}, {{4}, {4, ReaderKind::client, 70ms}});
  EXPECT_GT(results[4].first_new_take_time, results[4].last_old_read_time);
  EXPECT_EQ(results[4].lost_count, 0);
  EXPECT_EQ(withdrawn_count, 0U);
}

TEST_F(MoveReaderTest, VerySlowSecondReaderCostsPromptOneNothing) {
  run_drain({{.channel = 4}}, {{4}, {4, ReaderKind::client, 140ms}});
  expect_prompt_move(4, 75ms);
}

TEST_F(MoveReaderTest, MoveKeepsOrderForVerySlowSecondReader) {
  run_drain({{.channel = 4}}, {{4}, {4, ReaderKind::client, 140ms}});
  EXPECT_GT(results[4].first_new_take_time, results[4].last_old_read_time);
}

TEST_F(MoveReaderTest, MoveWaitsForSecondReaderWhoseCopiesCannotBeWithdrawn) {
  withdraws_copies = false;
  run_drain({{.channel = 4, .lifetime = 1s}}, {{4}, {4, ReaderKind::client, 400ms}});
  EXPECT_GT(results[4].first_new_take_time, results[4].last_old_read_time);
  EXPECT_EQ(results[4].lost_count, 0);
}

TEST_F(MoveReaderTest, MoveKeepsOrderAcrossChannelsOfSlowReader) {
  run_drain({{.channel = 4, .lifetime = 1s}, {.channel = 5, .lifetime = 1s}},
            {{4}, {5, ReaderKind::client, 70ms}});
  EXPECT_GT(results[4].first_new_take_time, results[5].last_old_read_time);
  EXPECT_EQ(results[4].lost_count, 0);
}

TEST_F(MoveReaderTest, StoppedSecondReaderDoesNotHoldChannel) {
  run_drain({{.channel = 4}}, {{4}, {4, ReaderKind::stopped_client}});
  expect_prompt_move(4);
}

TEST_F(MoveReaderTest, StoppedSecondSocketWithReceiptsCostsNoAcceptedDatagram) {
  run_drain({{.channel = 4}}, {{4, ReaderKind::stopped_socket}, {4, ReaderKind::client, 2ms}});
  EXPECT_EQ(results[4].lost_count, 0);
  EXPECT_LE(results[4].refused_count, 5);
  EXPECT_LT(get_hold_time(4), kDefaultLifetime + 20ms);
}

TEST_F(MoveReaderTest, StoppedSecondSocketWithReceiptsDoesNotHoldChannel) {
  run_drain({{.channel = 4}}, {{4, ReaderKind::stopped_socket}, {4, ReaderKind::client, 2ms}});
  expect_known_issue("A stopped reader makes a planned move refuse others' datagrams",
                     results[4].refused_count == 0 && get_hold_time(4) < 75ms,
                     "the hold took " + std::to_string(get_hold_time(4) / 1ms) + " ms");
}

TEST_F(MoveReaderTest, RemoteSecondReaderDoesNotHoldChannel) {
  run_drain({{.channel = 4}}, {{4}, {4, ReaderKind::remote_socket, 60ms}});
  expect_prompt_move(4);
}

TEST_F(MoveReaderTest, StoppedReaderOfLongLifetimesHoldsOnlyItsChannel) {
  run_drain({{.channel = 4}, {.channel = 21, .lifetime = 2s}},
            {{4}, {21, ReaderKind::stopped_client}});
  expect_prompt_move(4, 75ms);
  EXPECT_GT(get_hold_time(21), 1900ms);
}

TEST_F(MoveReaderTest, StoppedReaderDoesNotHoldChannelWithSameBit) {
  run_drain({{.channel = 4}, {.channel = 20}}, {{4}, {20, ReaderKind::stopped_client}});
  expect_prompt_move(4);
}

TEST_F(MoveReaderTest, StoppedReaderThatHasMissedNothingDoesNotHoldChannelWithSameBit) {
  run_drain({{.channel = 4}, {.channel = 20, .lifetime = 2s}},
            {{4}, {20, ReaderKind::stopped_client}});
  expect_prompt_move(4, 75ms);
  EXPECT_GT(get_hold_time(20), 1900ms);
}

TEST_F(MoveReaderTest, RelayDoesNotHoldChannelOfRemoteReader) {
  start_relay({4, 7});
  run_drain({{.channel = 7}, {.channel = 4}},
            {{4}, {7, ReaderKind::remote_socket, 50ms}, {7, ReaderKind::relay, 300ms}});
  expect_prompt_move(4, 100ms);
  expect_prompt_move(7, 100ms);
}

TEST_F(MoveReaderTest, RelayedChannelDoesNotHoldChannelWithSameBit) {
  start_relay({4});
  run_drain({{.channel = 20}, {.channel = 4}}, {{4}, {20, ReaderKind::relay, 300ms}});
  expect_prompt_move(4);
  expect_prompt_move(20);
}

TEST_F(MoveReaderTest, StoppedReaderDoesNotHoldRelayedChannel) {
  start_relay({7});
  run_drain({{.channel = 7}}, {{7, ReaderKind::stopped_client}, {7, ReaderKind::relay, 300ms}});
  expect_prompt_move(7);
}

TEST_F(MoveReaderTest, WritableFollowsWithinOneSecondOfLongHold) {
  run_drain({{.channel = 4}, {.channel = 4, .lifetime = 2s}}, {{4, ReaderKind::stopped_client}});
  ASSERT_GT(results[4].refused_count, 0);
  // The first refusal comes within 60 ms of the move.
  const TimePoint move_time = robot.find_events<Connected>().back().time;
  EXPECT_LT(robot.find_events<Writable>().at(0).time - move_time, 1060ms);
}

TEST_F(MoveReaderTest, LongLifetimesCauseNoLongRefusalOfTheirChannel) {
  run_drain({{.channel = 4}, {.channel = 4, .lifetime = 2s}}, {{4, ReaderKind::stopped_client}});
  expect_known_issue("A planned move holds a channel for its longest lifetime",
                     results[4].refused_count < 50 && results[4].lost_count == 0,
                     std::to_string(results[4].refused_count));
}

}  // namespace
}  // namespace mpdgram::endpoint
