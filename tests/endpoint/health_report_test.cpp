// What a gateway's statistics and log show of the faults that only its robot observes.

#include <gmock/gmock.h>

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

class HealthReportTest : public testing::Test {
 protected:
  void start_fleet(std::vector<Duration> path_delays) {
    fleet.emplace(FleetOptions{.path_delays = std::move(path_delays)});
    fleet->start_all();
    fleet->start_traffic(20ms);
    fleet->run_for(2s);
  }

  /// Delays the first path's packets of one direction.
  void set_delay(bool is_uplink, Duration delay) {
    fleet->filter = [=, this](const TestPacket& packet) {
      if (packet.is_uplink() != is_uplink || packet.get_path_index() != 0) {
        return true;
      }
      fleet->schedule_action(fleet->get_time() + delay,
                             [this, packet] { fleet->deliver_packet(packet); });
      return false;
    };
  }

  /// Loses `percent` of the first path's packets of one direction.
  void set_loss(bool is_uplink, unsigned percent) {
    fleet->filter = [=, this](const TestPacket& packet) {
      return packet.is_uplink() != is_uplink || packet.get_path_index() != 0 ||
             fleet->random.draw_integer() % 100 >= percent;
    };
  }

  [[nodiscard]] gateway::GatewayCore& get_gateway() const { return fleet->gateways[0].get_core(); }
  [[nodiscard]] ConnectionStatistics sample_gateway() const {
    return get_gateway().sample_statistics(fleet->get_time(), PeerId{}).value();
  }
  [[nodiscard]] bool has_working_first_path() const {
    const PathStatus status = sample_gateway().paths.at(0).status;
    return status == PathStatus::active || status == PathStatus::standby;
  }

  std::optional<TestFleet> fleet;
};

TEST_F(HealthReportTest, GatewayLearnsOfSlowUplinkAndItsRefusals) {
  start_fleet({15ms});
  set_delay(true, 400ms);
  fleet->run_for(5s);
  EXPECT_EQ(sample_gateway().paths.at(0).status, PathStatus::slow);
  EXPECT_GT(get_gateway().get_reported_counters(PeerId{}).refused.at(
                static_cast<std::size_t>(RefusalReason::paths_too_slow)),
            100);

  fleet->filter = nullptr;
  fleet->run_for(5s);
  EXPECT_TRUE(has_working_first_path());
}

TEST_F(HealthReportTest, GatewayLearnsOfDeadUplinkWithinTwoSeconds) {
  fleet.emplace(FleetOptions{.path_delays = {15ms, 35ms}});
  fleet->start_all();
  fleet->start_traffic(100ms);
  fleet->run_for(2s);
  set_loss(true, 100);
  fleet->run_for(2s);
  EXPECT_EQ(sample_gateway().paths.at(0).status, PathStatus::failed);

  fleet->filter = nullptr;
  fleet->run_for(12s);
  EXPECT_TRUE(has_working_first_path());
}

TEST_F(HealthReportTest, GatewayLearnsOfPathThatNeverJoinedUntilItJoins) {
  fleet.emplace(FleetOptions{});
  fleet->filter = [](const TestPacket& packet) { return packet.get_path_index() == 0; };
  fleet->start_all(3s);
  EXPECT_THAT(get_gateway().list_unjoined_paths(PeerId{}), testing::ElementsAre("path-1"));
  fleet->filter = nullptr;
  fleet->run_for(5s);
  EXPECT_THAT(get_gateway().list_unjoined_paths(PeerId{}), testing::IsEmpty());
}

TEST(HealthReportSizeTest, LargestReportFitsOneOption) {
  wire::HealthReport report{.missed_count = wire::kSequenceMask};
  report.refused_counts.fill(wire::kSequenceMask);
  report.faults.assign(kMaxSubflows, {UINT16_MAX, PathStatus::lossy, 100});
  report.unjoined_paths.assign(report.unjoined_paths.capacity(), 'a');
  std::array<std::byte, 255> buffer{};
  wire::ByteWriter writer{buffer};
  wire::encode_option(report, writer);
  EXPECT_FALSE(writer.has_failed());
}

class LossyPathTest : public HealthReportTest, public testing::WithParamInterface<bool> {};

TEST_P(LossyPathTest, IsFaultyAtGatewayUntilTenSecondsAfterItsLastLoss) {
  start_fleet({15ms, 35ms});
  set_loss(GetParam(), 40);
  fleet->run_for(10s);
  for (int second = 0; second < 60; ++second) {
    fleet->run_for(1s);
    EXPECT_FALSE(has_working_first_path()) << second;
  }

  fleet->filter = nullptr;
  fleet->run_for(12s);
  EXPECT_TRUE(has_working_first_path());
}

INSTANTIATE_TEST_SUITE_P(IsUplink, LossyPathTest, testing::Bool());

TEST_F(HealthReportTest, IdlePathIsNotLossyTenSecondsAfterItsLastLoss) {
  fleet.emplace(FleetOptions{.path_delays = {25ms, 25ms}});
  fleet->start_all();
  fleet->start_traffic(20ms);
  set_loss(false, 10);
  fleet->run_for(20s);
  ASSERT_FALSE(has_working_first_path());

  fleet->stop_traffic();
  fleet->filter = nullptr;
  fleet->run_for(12s);
  EXPECT_TRUE(has_working_first_path());
}

TEST_F(HealthReportTest, CountsLostCommandsButNotThoseThatStalled) {
  start_fleet({15ms});
  for (int stall = 0; stall < 5; ++stall) {
    const TimePoint end_time = fleet->get_time() + 90ms;
    fleet->filter = [&, end_time](const TestPacket& packet) {
      fleet->schedule_action(std::max(end_time, fleet->get_time() + 15ms),
                             [this, packet] { fleet->deliver_packet(packet); });
      return false;
    };
    fleet->run_for(1s);
  }
  ASSERT_FALSE(fleet->gateways[0].find_events<LossHint>().empty());
  EXPECT_EQ(get_gateway().get_reported_counters(PeerId{}).missed, 0);

  set_loss(false, 10);
  fleet->run_for(2s);
  fleet->filter = nullptr;
  fleet->run_for(3s);
  const DatagramCounters robot_counters =
      fleet->robots[0].core->get_statistics(fleet->get_time()).datagrams;
  ASSERT_GT(robot_counters.missed, 0);
  fleet->robots[0].core.reset();
  fleet->run_for(6s);
  // The connection has ended without any sample.
  EXPECT_EQ(get_gateway().get_robot_totals().reported.missed, robot_counters.missed);
  EXPECT_EQ(get_gateway().get_robot_totals().local.sent,
            get_gateway().get_sampled_totals().datagrams.sent);
}

TEST_F(HealthReportTest, GatewayThatSendsNoDatagramsLogsEachShortOutageOnce) {
  fleet.emplace(FleetOptions{.path_delays = {5ms}});
  fleet->start_all();
  const auto send_for = [this](Duration duration) {
    const std::array<std::byte, 100> bytes{};
    const Payload payload{bytes};
    for (const TimePoint end_time = fleet->get_time() + duration; fleet->get_time() < end_time;) {
      (void)fleet->robots[0].get_core().send_batch(fleet->get_time(), {&payload, 1}, {});
      fleet->flush_node(fleet->robots[0]);
      fleet->run_for(10ms);
    }
  };
  constexpr int kOutageCount = 10;
  for (int index = 0; index <= kOutageCount; ++index) {
    fleet->filter = [index](const TestPacket& /*packet*/) { return index == 0; };
    send_for(400ms);
    fleet->filter = nullptr;
    send_for(3s + index * 130ms);
  }

  int logged_count = 0;
  for (const LogBatch& batch : fleet->gateways[0].log_batches) {
    for (const EventRecord& record : batch.events) {
      logged_count += record.kind == EventKind::path && record.detail == "suspect" ? 1 : 0;
    }
  }
  EXPECT_EQ(logged_count, kOutageCount);
}

TEST_F(HealthReportTest, ReservedChannelHidesNoFailureOfChannelWithSameService) {
  constexpr ChannelId kChannel = kReservedChannel % wire::kChannelServiceCount;
  start_fleet({15ms});
  fleet->robots[0].channels = {kChannel, kReservedChannel};
  fleet->gateways[0].unread_channels = {kChannel};
  fleet->run_for(3s);
  EXPECT_EQ(get_gateway().get_service_states().failing, wire::get_channel_service(kChannel));
}

TEST_F(HealthReportTest, ServiceWithoutUsersIsNotKnownToWork) {
  start_fleet({15ms});
  const wire::ServiceSet services = wire::get_channel_service(0) | wire::kUplinkService;
  EXPECT_EQ(get_gateway().get_service_states().working & services, services);
  fleet->robots[0].core.reset();
  fleet->run_for(6s);
  EXPECT_EQ(get_gateway().get_service_states().working, wire::kLogService);
  EXPECT_EQ(get_gateway().get_service_states().used, 0);
}

}  // namespace
}  // namespace mpdgram::endpoint
