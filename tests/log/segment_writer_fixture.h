#pragma once

#include <gmock/gmock.h>

#include "log/synthetic_traffic.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/log/segment_directory.h"
#include "runtime/log/segment_reader.h"
#include "runtime/log/segment_writer.h"

namespace mpdgram::log {

/// The batch for sequence number 0 also opens the connection.
inline LogBatch make_delivery_batch(SequenceNumber sequence) {
  const auto opened = make_opened_record(1);
  LogBatch batch{.ranges = {{opened.connection_id, RangeKind::delivered, {}, sequence, 0, 1}}};
  if (sequence == 0) {
    batch.opened.push_back(opened);
  }
  return batch;
}

class SegmentWriterFixture : public testing::Test {
 public:
  [[nodiscard]] std::vector<std::filesystem::path> list_segments() const {
    return find_segments(directory.get_path()).value();
  }

  /// Returns the logged sequence numbers that a reader can attribute to the connection.
  [[nodiscard]] std::vector<SequenceNumber> read_deliveries() const {
    std::vector<SequenceNumber> sequences;
    EXPECT_TRUE(read_log(directory.get_path(), [&](const Commit& commit) {
      for (const auto& range : commit.batch.ranges) {
        if (range.connection_id == make_opened_record(1).connection_id) {
          sequences.push_back(range.first_sequence);
        }
      }
    }));
    return sequences;
  }

  /// Commits three deliveries to a segment each, and backdates the first two by two days.
  void write_old_segments() {
    for (const SequenceNumber sequence : {0, 1, 2}) {
      for (const auto& path : list_segments()) {
        last_write_time(path, std::filesystem::file_time_type::clock::now() - std::chrono::days{2});
      }
      config.write_times = std::make_shared<SegmentWriteTimes>();  // As in a new process.
      LogBatch batch = make_delivery_batch(sequence);
      batch.opened = {make_opened_record(1)};
      ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, batch));
    }
  }

  TemporaryDirectory directory;
  LogConfig config{.state_directory = directory.get_path()};
};

}  // namespace mpdgram::log
