// Channels of one priority share the capacity, whatever the order of their offers.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

/// Each camera sends 30 frames/s of its element of `frame_sizes` datagrams, and each second a
/// keyframe of four times that. Camera N follows camera 0 by N times `spacing_ms`.
Report simulate_cameras(const std::vector<int>& frame_sizes, double spacing_ms, double rate_mbps) {
  std::string traffic;
  for (std::size_t camera = 0; camera < frame_sizes.size(); ++camera) {
    traffic += fmt::format(
        R"({{name = "frames-{0}", channel = {0}, phase_ms = {1}, rate_pps = {2}, burst = {3}}},
           {{name = "keyframes-{0}", channel = {0}, phase_ms = {1}, rate_pps = {4}, burst = {4}}},)",
        camera, spacing_ms * static_cast<double>(camera), 30 * frame_sizes[camera],
        frame_sizes[camera], 4 * frame_sizes[camera]);
  }
  return simulate_parts({fmt::format(R"(duration_s = 20
warmup_s = 3
robots = 1
path = [{{name = "a", delay_ms = 20, rate_mbps = {0}}}, {{name = "b", delay_ms = 30, rate_mbps = {0}}}]
traffic = [{1}])",
                                     rate_mbps, traffic)});
}

TEST(FairChannelTest, SynchronizedCamerasShareFramesAndKeyframes) {
  for (const double spacing_ms : {0.05, 5.0}) {
    const Report report = simulate_cameras({5, 5, 5, 5, 5, 5}, spacing_ms, 3.5);
    EXPECT_GE(report.get_on_time_ratio(), 0.63) << spacing_ms;
    for (int camera = 0; camera < 6; ++camera) {
      EXPECT_GE(report.get_on_time_ratio(fmt::format("frames-{}", camera)), 0.6) << camera;
      EXPECT_GE(report.get_on_time_ratio(fmt::format("keyframes-{}", camera)), 0.1) << camera;
    }
  }
}

TEST(FairChannelTest, LightChannelLosesLittleBehindHeavyOnes) {
  const Report report = simulate_cameras({16, 12, 2}, 0.05, 3.5);
  EXPECT_GE(report.get_on_time_ratio("frames-2"), 0.8);
  EXPECT_GE(report.get_on_time_ratio("frames-0"), 0.5);
}

}  // namespace
}  // namespace mpdgram::simulator
