#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "log/synthetic_traffic.h"
#include "reconcile/simulated_run.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/log/segment_directory.h"
#include "runtime/log/segment_writer.h"
#include "runtime/reconcile/output.h"
#include "runtime/timeline/timeline.h"

namespace mpdgram::reconcile {

inline const ConnectionOpenedRecord kOpened = log::make_opened_record(1);

inline RangeRecord make_range(RangeKind kind, SequenceNumber first, SequenceNumber end,
                              std::uint64_t send_id_offset = 0) {
  return {
      kOpened.connection_id, kind, {}, first, std::uint64_t{first} + send_id_offset, end - first};
}

inline std::vector<timeline::Entry> read_entries(const std::filesystem::path& path,
                                                 const timeline::Query& query) {
  std::vector<timeline::Entry> entries;
  auto result = timeline::read_timeline({&path, 1}, query).value();
  EXPECT_TRUE(result.entries.visit_entries(
      [&](const timeline::Entry& entry) { entries.push_back(entry); }));
  return entries;
}

class ReconcilerTest : public testing::Test {
 public:
  [[nodiscard]] log::LogConfig make_config(Role role) const {
    return {.state_directory = directory.get_path() / (role == Role::robot ? "robot" : "gateway"),
            .role = role};
  }

  /// Returns a configuration with one commit per segment.
  [[nodiscard]] log::LogConfig make_rotating_config(Role role) const {
    log::LogConfig config = make_config(role);
    config.max_segment_size = 1;
    return config;
  }

  /// Starts a run of the end `role` of the connection `opened`.
  [[nodiscard]] SimulatedRun start_run(Role role, std::size_t worker_count = 1) const {
    return {make_config(role), {make_connection_key(opened).get_key(role)}, worker_count};
  }

  /// Adds a segment with one commit per range to the log of `role`, and returns its path.
  std::filesystem::path write_segment(
      Role role, const std::vector<RangeRecord>& ranges,
      const std::vector<ConnectionClosedRecord>& closed = {}) const {
    log::SegmentWriter writer{make_config(role)};
    EXPECT_TRUE(writer.commit_batch({}, {.opened = {opened}}));
    for (const RangeRecord& range : ranges) {
      EXPECT_TRUE(writer.commit_batch({}, {.ranges = {range}}));
    }
    EXPECT_TRUE(writer.commit_batch({}, {.closed = closed}));
    return log::find_segments(make_config(role).state_directory)->back();
  }

  /// Returns each finding as "FIRST-END RESOLUTION", except those that it adds to `open_ends`.
  std::vector<std::string> resolve_ranges(const ReconcileOptions& options = {}) {
    log_index = index_logs({&directory.get_path(), 1}).value();
    return resolve_indexed_ranges(options);
  }

  std::vector<std::string> resolve_indexed_ranges(const ReconcileOptions& options = {}) {
    std::vector<std::string> descriptions;
    const auto add_finding = [&](const Finding& finding) {
      if (finding.range.count == 0) {
        open_ends.push_back(fmt::format("{}- {}", finding.range.first_sequence,
                                        to_string(finding.range.resolution)));
        return;
      }
      const ResolvedRange& range = findings.emplace_back(finding).range;
      descriptions.push_back(fmt::format("{}-{} {}", range.first_sequence,
                                         range.first_sequence + range.count,
                                         to_string(range.resolution)));
    };
    counts = reconcile_logs(log_index, options, add_finding);
    return descriptions;
  }

  /// Checks those of all runs since the previous call. A log without a close record can cause one.
  void expect_open_ends(const std::vector<std::string>& expected) {
    EXPECT_EQ(std::exchange(open_ends, {}), expected);
  }
  void TearDown() override { expect_open_ends({}); }

  TemporaryDirectory directory;
  ConnectionOpenedRecord opened = kOpened;
  SegmentIndex log_index;
  std::vector<Finding> findings;
  std::vector<std::string> open_ends;  ///< Each is "FIRST- RESOLUTION".
  ResolutionCounts counts{};
};

}  // namespace mpdgram::reconcile
