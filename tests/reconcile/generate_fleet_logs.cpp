// Writes the logs of one gateway and its 250 robots, to time `mpdgram reconcile` and `events`.
// Each robot sends 200 and receives 20 datagrams per second. Every commit is synced, so use tmpfs.

#include <fmt/format.h>

#include "base/error.h"
#include "log/synthetic_traffic.h"
#include "runtime/log/segment_writer.h"

namespace mpdgram::log {
namespace {

constexpr std::uint8_t kRobotCount = 250;
constexpr int kCommitsPerSecond = 4;

struct SyntheticRobot {
  std::unique_ptr<SegmentWriter> writer;
  LogBatch batch;
  SyntheticFlow uplink;
  SyntheticFlow downlink;
};

void commit_and_clear(SegmentWriter& writer, WallTime time, LogBatch& batch) {
  get_or_throw(writer.commit_batch(time, batch));
  clear_records(batch);
}

void generate_logs(const std::filesystem::path& directory, double loss_ratio,
                   std::uint8_t gateway_index, int hour_count) {
  SegmentWriter gateway_writer{
      {.state_directory = directory / fmt::format("gateway-{}", gateway_index),
       .role = Role::gateway}};
  LogBatch gateway_batch;
  std::vector<SyntheticRobot> robots;
  for (std::uint8_t number = 1; number <= kRobotCount; ++number) {
    auto opened = make_opened_record(number, fmt::format("robot-{}-{}", gateway_index, number));
    opened.robot_key.bytes[2] = opened.gateway_key.bytes[2] = std::byte{gateway_index};
    gateway_batch.opened.push_back(opened);
    const std::string name = std::exchange(opened.peer_name, "gateway");
    robots.push_back({std::make_unique<SegmentWriter>(LogConfig{directory / name}),
                      {.opened = {opened}},
                      {opened.connection_id, loss_ratio, number},
                      {opened.connection_id, loss_ratio, number + 1000U}});
  }
  for (int index = 0; index < hour_count * 3600 * kCommitsPerSecond; ++index) {
    const WallTime time{std::chrono::seconds{1'800'000'000 + index / kCommitsPerSecond}};
    for (SyntheticRobot& robot : robots) {
      robot.uplink.add_datagrams(200 / kCommitsPerSecond, robot.batch, gateway_batch);
      robot.downlink.add_datagrams(20 / kCommitsPerSecond, gateway_batch, robot.batch);
      commit_and_clear(*robot.writer, time, robot.batch);
    }
    commit_and_clear(gateway_writer, time, gateway_batch);
  }
}

}  // namespace
}  // namespace mpdgram::log

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr, "usage: generate_fleet_logs DIRECTORY LOSS_RATIO GATEWAY_INDEX HOURS\n");
    return 2;
  }
  mpdgram::log::generate_logs(argv[1], std::stod(argv[2]),
                              static_cast<std::uint8_t>(std::stoi(argv[3])), std::stoi(argv[4]));
}
