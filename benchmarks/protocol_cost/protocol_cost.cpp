// Measures the sans-I/O core of one endpoint. `record` runs a fleet in virtual time, and writes the
// inputs of its gateway or of one robot to a file. The core is deterministic, so `replay` repeats
// that endpoint's work without the others, which keeps callgrind fast and its cache undisturbed.

#include <cmath>
#include <cstdio>
#include <exception>
#include <fstream>
#include <map>
#include <random>
#include <set>

#include <fmt/core.h>
#include <valgrind/callgrind.h>
#include <CLI/CLI.hpp>

#include "base/duration_math.h"
#include "benchmarks/protocol_cost/host.h"

namespace mpdgram::protocol_cost {
namespace {

constexpr double kQueueAngularRate = 4;  ///< In radians per second.

/// The start of a trace file.
struct Workload {
  std::uint32_t robot_count = 250;
  double datagrams_per_second = 200;
  std::size_t payload_size = 1200;
  std::array<double, kPathCount> delays_ms{0.05, 0.05};
  double jitter_ms = 0;
  double queue_ms = 0;  ///< The peak of a queue that all uplinks share.
  double loss_ratio = 0;
  double warmup_seconds = 3;
  double measured_seconds = 1;
  bool measures_robot = false;

  [[nodiscard]] std::uint32_t get_measured_index() const {
    return measures_robot ? 0 : robot_count;
  }
  [[nodiscard]] TimePoint get_measurement_start() const {
    return kStartTime + from_seconds(warmup_seconds);
  }
};

struct PassHeader {
  TimePoint now;
  std::size_t offer_count = 0;
  std::size_t packet_count = 0;
};

template <typename Value>
void write_values(std::ostream& file, const Value* values, std::size_t count = 1) {
  file.write(reinterpret_cast<const char*>(values),
             static_cast<std::streamsize>(count * sizeof(Value)));
}

template <typename Value>
bool read_values(std::istream& file, Value* values, std::size_t count = 1) {
  return file
      .read(reinterpret_cast<char*>(values), static_cast<std::streamsize>(count * sizeof(Value)))
      .good();
}

/// Robots and one gateway, on first-in first-out paths with a delay, uniform jitter and loss.
class Recorder {
 public:
  Recorder(const Workload& workload, std::ostream& file) : workload_(workload), file_(file) {
    for (std::uint32_t index = 0; index <= workload.robot_count; ++index) {
      Node& node = nodes_.emplace_back();
      node.host = std::make_unique<Host>(
          index, workload.robot_count, workload.payload_size,
          [this, index](const Route& route, auto bytes) { send_packet(index, route, bytes); });
      // The robots connect in the first third of the warm-up, and send after the second third.
      const double third_seconds = workload.warmup_seconds / 3;
      if (index < workload.robot_count) {
        set_wake_time(index, kStartTime + from_seconds(third_seconds * draw_fraction()));
        node.offer_time = kStartTime + from_seconds(third_seconds * (1.5 + draw_fraction() / 2));
      }
    }
  }

  void record_trace() {
    write_values(file_, &workload_);
    const TimePoint end =
        workload_.get_measurement_start() + from_seconds(workload_.measured_seconds);
    while (schedule_.begin()->first < end) {
      now_ = schedule_.begin()->first;
      run_node(schedule_.begin()->second);
    }
  }

 private:
  struct Node {
    std::unique_ptr<Host> host;
    std::multimap<TimePoint, std::pair<Route, std::vector<std::byte>>> arrivals;
    TimePoint wake_time = kNever;
    TimePoint offer_time = kNever;
    /// Of a robot: the latest arrival on each uplink, and then on each downlink.
    std::array<TimePoint, std::size_t{2} * kPathCount> link_times{};
  };

  double draw_fraction() { return std::uniform_real_distribution{}(random_); }

  void set_wake_time(std::uint32_t index, TimePoint time) {
    schedule_.erase({std::exchange(nodes_[index].wake_time, time), index});
    schedule_.emplace(time, index);
  }

  void schedule_node(std::uint32_t index) {
    const Node& node = nodes_[index];
    const TimePoint arrival_time = node.arrivals.empty() ? kNever : node.arrivals.begin()->first;
    set_wake_time(index, std::clamp(node.host->get_wake_time(arrival_time), now_, node.offer_time));
  }

  /// The port of a robot's address is its index, and the last byte is the path.
  void send_packet(std::uint32_t source, const Route& route, std::span<const std::byte> bytes) {
    const bool is_uplink = source < workload_.robot_count;
    const auto robot = static_cast<std::uint16_t>(is_uplink ? source : route.remote.port - 1);
    const auto path = is_uplink ? static_cast<std::uint8_t>(route.path) : route.remote.ip[3];
    if (draw_fraction() < workload_.loss_ratio) {
      return;
    }
    TimePoint& time = nodes_[robot].link_times.at((is_uplink ? 0 : kPathCount) + path);
    const double queue_ms =
        is_uplink ? workload_.queue_ms *
                        std::abs(std::sin(kQueueAngularRate * to_seconds(now_ - kStartTime)))
                  : 0;
    time = std::max(time, now_ + from_milliseconds(workload_.delays_ms.at(path) + queue_ms +
                                                   workload_.jitter_ms * draw_fraction()));
    const SocketAddress robot_address{
        {10, 0, 0, path}, static_cast<std::uint16_t>(robot + 1), AddressFamily::ipv4};
    const Route arrival_route =
        is_uplink ? Route{.remote = robot_address} : Route{PathId{path}, {}, kGatewayAddress};
    const std::uint32_t destination = is_uplink ? workload_.robot_count : robot;
    nodes_[destination].arrivals.emplace(
        time, std::pair{arrival_route, std::vector(bytes.begin(), bytes.end())});
    if (time < nodes_[destination].wake_time) {
      schedule_node(destination);
    }
  }

  void run_node(std::uint32_t index) {
    Node& node = nodes_[index];
    Pass pass{now_};
    if (node.offer_time <= now_) {
      pass.offer_count = 1;
      node.offer_time += from_seconds(1 / workload_.datagrams_per_second);
    }
    const auto end = node.arrivals.upper_bound(now_);
    for (auto arrival = node.arrivals.begin(); arrival != end; ++arrival) {
      pass.packets.push_back({arrival->second.first, arrival->first, arrival->second.second});
    }
    if (index == workload_.get_measured_index()) {
      const PassHeader header{pass.now, pass.offer_count, pass.packets.size()};
      write_values(file_, &header);
      for (const ReceivedPacket& packet : pass.packets) {
        write_values(file_, &packet);
        write_values(file_, packet.bytes.data(), packet.bytes.size());
      }
    }
    node.host->run_pass(pass);
    node.arrivals.erase(node.arrivals.begin(), end);
    schedule_node(index);
  }

  const Workload& workload_;
  std::ostream& file_;
  std::mt19937_64 random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Node> nodes_;
  std::set<std::pair<TimePoint, std::uint32_t>> schedule_;
  TimePoint now_;
};

bool read_pass(std::istream& file, std::vector<std::byte>& storage, Pass& pass) {
  PassHeader header;
  if (!read_values(file, &header)) {
    return false;
  }
  pass.now = header.now;
  pass.offer_count = header.offer_count;
  pass.packets.resize(header.packet_count);
  storage.resize(std::max(storage.size(), header.packet_count * kMaxPacketSize));
  for (std::size_t index = 0; ReceivedPacket & packet : pass.packets) {
    read_values(file, &packet);
    packet.bytes = std::span{storage}.subspan(kMaxPacketSize * index++, packet.bytes.size());
    read_values(file, packet.bytes.data(), packet.bytes.size());
  }
  return file.good();
}

/// Prints the counts after the warm-up as JSON.
void replay_trace(std::istream& file) {
  Workload workload;
  if (!read_values(file, &workload)) {
    throw std::runtime_error{"cannot read the trace file"};
  }
  Host host{workload.get_measured_index(), workload.robot_count, workload.payload_size,
            [](const Route& /*route*/, auto /*bytes*/) {}};
  std::vector<std::byte> storage;
  Pass pass;
  while (read_pass(file, storage, pass) && pass.now < workload.get_measurement_start()) {
    host.run_pass(pass);
  }
  const Counts start = host.get_counts();
  std::chrono::nanoseconds elapsed_time{};
  CALLGRIND_START_INSTRUMENTATION;
  do {
    const auto start_time = std::chrono::steady_clock::now();
    CALLGRIND_TOGGLE_COLLECT;
    host.run_pass(pass);
    CALLGRIND_TOGGLE_COLLECT;
    elapsed_time += std::chrono::steady_clock::now() - start_time;
  } while (read_pass(file, storage, pass));
  const Counts& end = host.get_counts();
  fmt::print(R"({{"datagrams": {}, "received": {}, "sent": {}, "passes": {}, "ns": {}}})"
             "\n",
             end.datagram_count - start.datagram_count,
             end.received_packet_count - start.received_packet_count,
             end.sent_packet_count - start.sent_packet_count, end.pass_count - start.pass_count,
             elapsed_time.count());
}

int run_program(int argument_count, char** arguments) {
  CLI::App app{"Records and replays the inputs of one endpoint. See protocol_cost.py."};
  Workload workload;
  std::string file_name;
  CLI::App* record = app.require_subcommand(1)->add_subcommand("record");
  record->add_option("FILE", file_name)->required();
  record->add_option("--robots", workload.robot_count)->check(CLI::Range(1, 60'000));
  record->add_option("--rate", workload.datagrams_per_second)->check(CLI::PositiveNumber);
  record->add_option("--size", workload.payload_size);
  record->add_option("--delay-ms", workload.delays_ms)->delimiter(',');
  record->add_option("--jitter-ms", workload.jitter_ms);
  record->add_option("--queue-ms", workload.queue_ms);
  record->add_option("--loss", workload.loss_ratio);
  record->add_option("--warmup", workload.warmup_seconds);
  record->add_option("--duration", workload.measured_seconds);
  record->add_flag("--measure-robot", workload.measures_robot);
  app.add_subcommand("replay")->add_option("FILE", file_name)->required();
  CLI11_PARSE(app, argument_count, arguments);
  if (record->parsed()) {
    std::ofstream file{file_name, std::ios::binary};
    file.exceptions(std::ios::failbit | std::ios::badbit);
    Recorder{workload, file}.record_trace();
  } else {
    std::ifstream file{file_name, std::ios::binary};
    replay_trace(file);
  }
  return 0;
}

}  // namespace
}  // namespace mpdgram::protocol_cost

int main(int argument_count, char** arguments) {
  try {
    return mpdgram::protocol_cost::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "protocol_cost: {}\n", error.what());
    return 1;
  }
}
