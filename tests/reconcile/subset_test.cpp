// Random histories of robots and gateways, with crashes, failed commits, rotations, restores, spare
// state directories and changes of the worker count. No subset of their segments, damage to copies
// or time range may give a wrong answer.

#include <fstream>
#include <random>

#include "base/logged_send_id.h"
#include "log/file_size_limit.h"
#include "reconcile/reconciler_fixture.h"
#include "runtime/timeline/timeline.h"

namespace mpdgram::reconcile {
namespace {

namespace fs = std::filesystem;

struct Datagram {
  DaemonSendId id;
  bool is_delivered = false;
  bool is_acknowledged = false;
  bool has_failed_commit = false;  ///< At the gateway.
};

struct Node {
  log::LogConfig config;
  PublicKey key;
  std::optional<SimulatedRun> run;
  std::vector<LogBatch> batches;  ///< The uncommitted records of each worker.
  bool is_disk_full = false;
};

struct Connection {
  ConnectionOpenedRecord opened;
  PerRole<Node*> nodes;  ///< Null once that end has closed it or has crashed.
  std::vector<Datagram> datagrams;
  std::array<std::uint64_t, 3> next_send_ids{};  ///< Of each client.
  std::uint64_t received_end = 0;
  std::uint64_t committed_end = 0;  ///< The gateway has tried to commit the earlier datagrams.
};

class History {
 public:
  History(const fs::path& directory, std::uint32_t seed, bool uses_spares)
      : directory_(directory), uses_spares_(uses_spares), random_(seed) {
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].config = {.state_directory = directory / "states" / std::to_string(index),
                              .role = index < kRobotCount ? Role::robot : Role::gateway,
                              .max_segment_size = 500};
      nodes_[index].key.bytes[0] = static_cast<std::byte>(index);
      start_run(nodes_[index]);
    }
    for (int step = 0; step < 400; ++step) {
      run_step();
    }
    for (Node& node : nodes_) {
      end_run(node, false);
      if (uses_spares) {
        // A crash is stated at the next start in its directory.
        fs::path& state = node.config.state_directory;
        state.replace_extension(state.has_extension() ? "" : "spare");
        start_run(node);
        end_run(node, false);
      }
    }
  }

  std::map<Epoch, Connection> connections;
  std::size_t crash_count = 0;
  WallTime time;
  bool has_restore = false;

 private:
  static constexpr std::size_t kRobotCount = 2;

  bool draw_event(std::uint32_t inverse_probability) {
    return random_() % inverse_probability == 0;
  }

  static LogBatch& get_batch(const Connection& connection, Role role) {
    std::vector<LogBatch>& batches = connection.nodes[role]->batches;
    return batches[std::to_integer<std::size_t>(connection.opened.robot_key.bytes[0]) %
                   batches.size()];
  }

  void run_step() {
    Node& node = nodes_[random_() % nodes_.size()];
    if (draw_event(25)) {
      end_run(node, !draw_event(3));
      replace_state(node);
      select_state_directory(node);
      start_run(node);
    } else if (draw_event(node.is_disk_full ? 4 : 30)) {
      node.is_disk_full = !node.is_disk_full;
    } else if (draw_event(40)) {
      copy(node.config.state_directory, directory_ / fmt::format("live-copy-{}", random_()),
           fs::copy_options::recursive);
    } else if (draw_event(3)) {
      commit_batches(node);
    } else if (node.config.role == Role::robot) {
      const auto connection = std::ranges::find_if(
          connections, [&](const auto& entry) { return entry.second.nodes.robot == &node; });
      if (connection == connections.end()) {
        open_connection(node);
      } else if (draw_event(8)) {
        close_connection(connection->second, Role::robot);
        close_connection(connection->second, Role::gateway);
      } else {
        send_datagram(connection->second);
      }
    }
  }

  void start_run(Node& node) {
    node.batches.assign(node.config.role == Role::robot ? 1 : 1 + random_() % 2, {});
    node.run.emplace(node.config, std::vector{node.key}, node.batches.size());
    node.is_disk_full = false;
  }

  void end_run(Node& node, bool is_crashed) {
    const Role role = node.config.role;
    for (auto& [epoch, connection] : connections) {
      if (connection.nodes[role] == &node) {
        if (role == Role::robot) {
          close_connection(connection, Role::gateway);
        }
        close_connection(connection, role);
      }
    }
    if (is_crashed) {
      node.run->crash();
      ++crash_count;
    } else {
      commit_batches(node);
    }
    node.run.reset();
  }

  /// Sometimes takes a backup of the stopped `node`, or restores its latest one.
  void replace_state(const Node& node) {
    const fs::path& state = node.config.state_directory;
    const fs::path backup = directory_ / "backups" / state.filename();
    if (exists(backup) && draw_event(8)) {
      remove_all(state);
      rename(backup, state);
      has_restore = true;
    } else if (!exists(backup) && draw_event(3)) {
      create_directories(backup);
      copy(state, backup, fs::copy_options::recursive);
    }
  }

  /// Sometimes alternates between the state directory of `node` and a spare one.
  void select_state_directory(Node& node) {
    fs::path& state = node.config.state_directory;
    if (uses_spares_ && spare_random_() % 2 == 0) {
      state.replace_extension(state.has_extension() ? "" : "spare");
    }
  }

  void open_connection(Node& robot) {
    Node& gateway = nodes_[kRobotCount + random_() % (nodes_.size() - kRobotCount)];
    const Epoch epoch = connections.size() + 1;
    Connection& connection = connections[epoch];
    connection.opened = {ConnectionId{connections.size()}, epoch, robot.key, gateway.key};
    connection.nodes = {&robot, &gateway};
    for (const Role role : kRoles) {
      get_batch(connection, role).opened.push_back(connection.opened);
    }
  }

  static void close_connection(Connection& connection, Role role) {
    if (connection.nodes[role] != nullptr) {
      get_batch(connection, role)
          .closed.push_back({connection.opened.connection_id, ResetReason::timeout,
                             role == Role::gateway ? connection.received_end : 0});
      connection.nodes[role] = nullptr;
    }
  }

  static void add_record(const Connection& connection, Role role, RangeKind kind,
                         SequenceNumber sequence, SendId send_id = 0) {
    get_batch(connection, role)
        .ranges.push_back({connection.opened.connection_id, kind, {}, sequence, send_id, 1});
  }

  void send_datagram(Connection& connection) {
    const std::uint64_t client = draw_event(4) ? 2 : 1;
    const std::uint64_t sequence = connection.datagrams.size();
    Datagram& datagram =
        connection.datagrams.emplace_back(Datagram{{client, connection.next_send_ids[client]++}});
    add_record(connection, Role::robot, RangeKind::sent, sequence,
               encode_logged_send_id(datagram.id));
    if (connection.nodes.gateway != nullptr && !draw_event(4)) {
      for (; connection.received_end < sequence; ++connection.received_end) {
        add_record(connection, Role::gateway, RangeKind::gap, connection.received_end);
      }
      add_record(connection, Role::gateway, RangeKind::delivered, connection.received_end++);
      datagram.is_delivered = true;
    }
  }

  void commit_batches(Node& node) {
    std::optional<log::FileSizeLimit> limit;
    if (node.is_disk_full) {
      limit.emplace(0);
    }
    time += std::chrono::minutes{std::array{1, 10, 70}[time_random_() % 3]};
    for (std::size_t index = 0; index < node.batches.size(); ++index) {
      (void)node.run->commit_batch(std::exchange(node.batches[index], {}), time, index);
    }
    for (auto& [epoch, connection] : connections) {
      if (connection.opened.gateway_key == node.key) {
        acknowledge_datagrams(connection, !node.is_disk_full);
      }
    }
  }

  void acknowledge_datagrams(Connection& connection, bool is_durable) {
    for (; connection.committed_end < connection.received_end; ++connection.committed_end) {
      Datagram& datagram = connection.datagrams[connection.committed_end];
      datagram.has_failed_commit = !is_durable;
      if (is_durable && datagram.is_delivered && connection.nodes.robot != nullptr &&
          connection.nodes.gateway != nullptr && !draw_event(4)) {
        datagram.is_acknowledged = true;
        add_record(connection, Role::robot, RangeKind::acknowledged, connection.committed_end);
      }
    }
  }

  fs::path directory_;
  bool uses_spares_;
  std::mt19937 random_;
  std::mt19937 time_random_{random_};
  std::mt19937 spare_random_{random_};
  std::array<Node, kRobotCount + 2> nodes_;
};

void expect_true_answer(const Finding& finding, const Connection& connection,
                        std::uint64_t sequence) {
  const ResolvedRange& range = finding.range;
  ASSERT_LT(sequence, connection.datagrams.size());
  const Datagram& datagram = connection.datagrams[sequence];
  const std::uint64_t offset = sequence - std::uint64_t{range.first_sequence};
  if (range.resolution != Resolution::indeterminate) {
    EXPECT_EQ(datagram.is_delivered, range.resolution != Resolution::not_delivered);
  }
  if (const auto id = finding.first_client_send) {
    EXPECT_EQ(id->client, datagram.id.client);
    EXPECT_EQ(id->send_id + offset, datagram.id.send_id);
  }
  if (range.first_send_id) {
    EXPECT_EQ(*range.first_send_id + offset, datagram.id.send_id);
    EXPECT_EQ(std::ranges::count(connection.datagrams, datagram.id.send_id,
                                 [](const Datagram& other) { return other.id.send_id; }),
              1);
  }
}

class SubsetTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  using Position = std::pair<Epoch, std::uint64_t>;

  /// Returns the datagrams that have a row.
  std::set<Position> check_resolutions(SegmentIndex& log_index, bool allows_damage = false) const {
    std::set<Position> positions;
    const auto counts = reconcile_logs(log_index, {}, [&](const Finding& finding) {
      const Connection& connection = history.connections.at(finding.connection.epoch);
      const std::uint64_t first{finding.range.first_sequence};
      const std::uint64_t end =
          finding.range.count == 0 ? connection.datagrams.size() : first + finding.range.count;
      for (std::uint64_t sequence = first; sequence < end && finding.sender == Role::robot;
           ++sequence) {
        SCOPED_TRACE(fmt::format("epoch {}, sequence {}", finding.connection.epoch, sequence));
        expect_true_answer(finding, connection, sequence);
        EXPECT_TRUE(positions.emplace(finding.connection.epoch, sequence).second);
      }
    });
    EXPECT_EQ(count_contradictions(counts), 0);
    EXPECT_TRUE(allows_damage || !log_index.input.has_damage());
    return positions;
  }

  static std::size_t count_crashes(const fs::path& path) {
    const auto result = read_entries(path, {.has_all_robots = true});
    return std::ranges::count(result, "crash", &timeline::Entry::kind);
  }

  TemporaryDirectory directory;
  History history{directory.get_path(), GetParam(), GetParam() >= 20};
  fs::path states = directory.get_path() / "states";
};

INSTANTIATE_TEST_SUITE_P(Seeds, SubsetTest, testing::Range(0U, 32U));

TEST_P(SubsetTest, GivesNoWrongAnswer) {
  SegmentIndex complete_index = index_logs({&states, 1}).value();
  const std::set<Position> positions = check_resolutions(complete_index);
  if (!history.has_restore) {
    EXPECT_EQ(count_crashes(states), history.crash_count);
    for (const auto& [key, connection] : complete_index.connections) {
      const auto& appearances = connection.appearances.robot;
      const bool is_opening_lost = appearances.empty() || appearances.front().is_repeated;
      for (std::uint64_t sequence = 0;
           const Datagram& datagram : history.connections.at(key.epoch).datagrams) {
        // If both ends have lost their records, no row means `indeterminate`.
        EXPECT_TRUE(datagram.is_acknowledged || positions.contains({key.epoch, sequence}) ||
                    (is_opening_lost && datagram.has_failed_commit))
            << fmt::format("epoch {}, sequence {} has no row", key.epoch, sequence);
        ++sequence;
      }
    }
  }

  // One directory has the segments of all endpoints, and those of their backups and live copies.
  const auto segments = log::find_segments(directory.get_path()).value();
  const fs::path archive = directory.get_path() / "archive";
  std::mt19937 random{GetParam()};
  for (int subset_index = 0; subset_index < 40; ++subset_index) {
    SCOPED_TRACE(fmt::format("subset {}", subset_index));
    remove_all(archive);
    create_directory(archive);
    std::bernoulli_distribution is_omitted{subset_index / 50.0};
    for (std::size_t index = 0; index < segments.size(); ++index) {
      if (index == 0 || !is_omitted(random)) {
        create_hard_link(segments[index], archive / fmt::format("{}.mlog", index));
      }
    }
    SegmentIndex log_index = index_logs({&archive, 1}).value();
    check_resolutions(log_index);
    EXPECT_LE(count_crashes(archive), history.crash_count);
  }
}

TEST_P(SubsetTest, DamagedCopiesGiveNoWrongAnswer) {
  const auto segments = log::find_segments(directory.get_path()).value();
  const fs::path archive = directory.get_path() / "archive";
  std::mt19937 random{GetParam()};
  for (int round = 0; round < 5; ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    remove_all(archive);
    create_directory(archive);
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const fs::path path = archive / fmt::format("{}.mlog", index);
      copy_file(segments[index], path);
      if (const std::size_t size = log::inspect_segment(path)->size; random() % 4 == 0) {
        const std::size_t distance = random() % (round % 2 == 0 ? size : 10);
        std::fstream{path}.seekp(static_cast<std::streamoff>(size - 1 - distance)).put('x');
      }
    }
    SegmentIndex log_index = index_logs({&archive, 1}).value();
    check_resolutions(log_index, true);
    EXPECT_LE(count_crashes(archive), history.crash_count);
  }
}

TEST_P(SubsetTest, TimeRangeOnlyFilters) {
  const auto list_entries = [&](const timeline::Query& query, WallTime since, WallTime until) {
    std::multiset<std::tuple<WallTime, std::string, std::optional<Epoch>, Role>> entries;
    for (const timeline::Entry& entry : read_entries(states, query)) {
      if (entry.time >= since && entry.time <= until) {
        entries.emplace(entry.time, entry.kind, entry.epoch, entry.source);
      }
    }
    return entries;
  };
  std::mt19937 random{GetParam()};
  for (int round = 0; round < 10; ++round) {
    const WallTime since{history.time.time_since_epoch() * (random() % 100) / 100};
    const WallTime until = since + std::chrono::minutes{90};
    EXPECT_EQ(list_entries({.has_all_robots = true, .since = since, .until = until}, since, until),
              list_entries({.has_all_robots = true}, since, until));
  }
}

}  // namespace
}  // namespace mpdgram::reconcile
