#include "emulation/test_network.h"

#include <algorithm>
#include <future>
#include <stdexcept>

#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "lab/scenario/loader.h"
#include "lab/scenario/network_builder.h"
#include "runtime/io/output_file.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram::emulation {
namespace {

std::size_t get_sending_shard(const ShardAssignment& assignment, const Flow& flow) {
  return flow.direction == Direction::up ? assignment.robot_shards[flow.robot]
                                         : assignment.gateway_shards[flow.gateway];
}

}  // namespace

NetworkConfig make_test_config(const std::string& keys, const std::string& trace) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(write_text_file(directory.get_path() / "trace.csv", trace));
  const auto scenario = scenario::parse_scenario(
      "duration_s = 10\nwarmup_s = 0\nrobots = 4\n[[path]]\nname = 'p'\n" + keys,
      directory.get_path() / "test.toml");
  if (!scenario) {
    throw std::invalid_argument{scenario.error().message};
  }
  return scenario::make_network_config(*scenario);
}

TestNetwork::TestNetwork(NetworkConfig config, std::size_t shard_count)
    : assignment_{shard_count, {}, {0, static_cast<std::uint16_t>(shard_count - 1)}} {
  for (std::size_t robot = 0; robot < config.robot_count; ++robot) {
    assignment_.robot_shards.push_back(robot % shard_count);
  }
  network_ = make_virtual_network(std::move(config), assignment_);
  network_->start_traffic({});
}

void TestNetwork::schedule_packet(Duration time, const Flow& flow, std::vector<std::byte> bytes) {
  scheduled_packets_.push_back({.time = TimePoint{time}, .flow = flow, .bytes = std::move(bytes)});
}

void TestNetwork::schedule_packets(std::size_t count, Duration start, Duration interval,
                                   const Flow& flow) {
  for (std::size_t index = 0; index < count; ++index) {
    schedule_packet(start + index * interval, flow, std::vector<std::byte>(kTestPayloadSize));
  }
}

std::vector<Packet> TestNetwork::collect_arrivals() {
  std::ranges::stable_sort(scheduled_packets_, {}, &Packet::time);
  std::vector<std::future<std::vector<Packet>>> results(assignment_.shard_count);
  for (std::size_t index = 0; index < results.size(); ++index) {
    results[index] = std::async(std::launch::async, &TestNetwork::run_shard, this, index);
  }
  std::vector<Packet> arrivals;
  for (auto& result : results) {
    std::ranges::move(result.get(), std::back_inserter(arrivals));
  }
  return arrivals;
}

double TestNetwork::get_report_value(const std::string& pointer) {
  const nlohmann::json serialized = network_->get_statistics();
  return make_network_report(serialized).at(nlohmann::ordered_json::json_pointer{pointer});
}

std::vector<Packet> TestNetwork::run_shard(std::size_t index) {
  NetworkShard& shard = network_->get_shard(index);
  std::vector<Packet> arrivals;
  auto next = scheduled_packets_.cbegin();
  for (TimePoint end{network_->get_max_window()}; end < TimePoint{13s};
       end += network_->get_max_window()) {
    while (true) {
      const TimePoint send_time = next == scheduled_packets_.cend() ? kNever : next->time;
      if (const Packet* packet = shard.poll_arrival(std::min(send_time, end - 1ns))) {
        arrivals.push_back(*packet);
      } else if (send_time < end) {
        const Flow& flow = next->flow;
        if (index == get_sending_shard(assignment_, flow)) {
          shard.send(send_time, flow, next->bytes);
        }
        ++next;
      } else {
        break;
      }
    }
    shard.finish_window(end);
    EXPECT_GE(shard.get_next_arrival_time(), end);
  }
  return arrivals;
}

std::vector<double> get_times_ms(const std::vector<Packet>& packets, TimePoint Packet::*time,
                                 Direction direction) {
  std::vector<double> times;
  for (const Packet& packet : packets) {
    if (packet.flow.direction == direction) {
      times.push_back(to_milliseconds((packet.*time).time_since_epoch()));
    }
  }
  return times;
}

}  // namespace mpdgram::emulation
