#include "core/feedback/prober.h"

#include "path/path_fixture.h"

namespace mpdgram::feedback {
namespace {

class ProberTest : public path::PathFixture {
 protected:
  ProberTest() {
    for (const auto& path : paths) {
      probe_path(*path);
      answer_probe(*path);
    }
  }

  void probe_path(path::Path& path) {
    send_probe(path);
    prober.handle_ack_eliciting_sent(now, path, 0s);
  }
  void answer_probe(path::Path& path) {
    now += 2 * kDelay;
    prober.handle_answer();
    receive_report(path, path.greatest_sent);
  }
  /// Returns the time from the latest request on `path` to its next probe.
  [[nodiscard]] Duration get_interval(const path::Path& path,
                                      std::optional<Duration> idle_interval = {}) const {
    return prober.get_probe_time(now, path, idle_interval) - path.sender.get_latest_request_time();
  }

  Prober prober{context, paths};
  path::Path& first = *paths[0];
  path::Path& second = *paths[1];
};

TEST_F(ProberTest, IdleRobotSendsKeepalivesOnPathsInTurn) {
  for (path::Path* path : {&first, &second, &first}) {
    const TimePoint probe_time = prober.get_probe_time(now, *path, {});
    EXPECT_EQ(probe_time, now - 2 * kDelay + 300ms);
    EXPECT_EQ(get_interval(path == &first ? second : first), 5s);
    now = probe_time;
    probe_path(*path);
    answer_probe(*path);
  }
}

TEST_F(ProberTest, SenderProbesUnusedPathByItsRateButStandbyOncePerSecond) {
  EXPECT_EQ(get_interval(second, 100ms), 100ms);
  EXPECT_EQ(get_interval(second, 1ms), 40ms);
  EXPECT_EQ(get_interval(second, 1min), 1s);
  second.properties.priority = send::kStandbyPriority;
  EXPECT_EQ(get_interval(second, 100ms), 1s);
}

TEST_F(ProberTest, TimeoutOfSilentPeerProbesAllPathsAfterGracePeriod) {
  probe_path(first);
  const path::PathLiveness& liveness = first.get_liveness();
  const TimePoint alarm_time = liveness.add_grace_period(liveness.get_timeout());
  EXPECT_EQ(prober.get_unanswered_since(), now);
  EXPECT_EQ(prober.get_probe_time(now, first, 1s), alarm_time);
  EXPECT_EQ(prober.get_probe_time(now, second, 1s), alarm_time);

  prober.handle_packet_received(now, true);  // Data does not show that the gateway receives.
  EXPECT_EQ(prober.get_probe_time(now, second, 1s), alarm_time);
  prober.handle_answer();
  EXPECT_EQ(prober.get_unanswered_since(), kNever);
  EXPECT_EQ(prober.get_probe_time(now, first, 1s), alarm_time);
  EXPECT_GT(prober.get_probe_time(now, second, 1s), alarm_time);
}

TEST_F(ProberTest, SparseSenderRetriesLessOften) {
  constexpr Duration kIdleInterval = 4s;
  probe_path(first);
  EXPECT_EQ(prober.get_probe_time(now, second, kIdleInterval),
            std::max(first.get_liveness().get_unresponsive_time(),
                     second.sender.get_latest_request_time() + 100ms));
  const TimePoint probe_time = now + 100ms;
  EXPECT_EQ(prober.get_probe_time(now, first, kIdleInterval), probe_time);
  prober.handle_answer();  // Ends the alarm, which leaves the path's own retry.
  EXPECT_EQ(prober.get_probe_time(now, first, kIdleInterval), probe_time);

  now = probe_time;
  probe_path(first);
  EXPECT_EQ(get_interval(first, kIdleInterval), 100ms);
}

TEST_F(ProberTest, RetriesOnFailedPathBackOffToTwoSeconds) {
  context.config.is_robot = false;
  std::vector<Duration> intervals;
  for (int index = 0; index < 40; ++index) {
    probe_path(first);
    prober.handle_answer();
    intervals.push_back(get_interval(first));
    now += intervals.back();
  }
  EXPECT_EQ(intervals[1], 40ms);
  EXPECT_GE(intervals.back(), 1500ms);
  EXPECT_LE(std::ranges::max(intervals), 2s);
}

TEST_F(ProberTest, ReceiverSendsRegularProbeAsTimedAcknowledgement) {
  context.config.is_robot = false;
  now = prober.get_probe_time(now, first, {});
  first.arrival_log.request_report(now, 60ms);
  EXPECT_EQ(prober.get_probe_time(now, first, {}), now + 60ms);
}

TEST_F(ProberTest, RequestProbesEachPathOnce) {
  prober.request_probes(now);
  EXPECT_EQ(prober.get_probe_time(now, first, {}), now);
  probe_path(first);
  EXPECT_GT(prober.get_probe_time(now, first, {}), now);
  EXPECT_EQ(prober.get_probe_time(now, second, {}), now);
}

}  // namespace
}  // namespace mpdgram::feedback
