#include "lab/history/history.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "base/error.h"

namespace mpdgram::history {
namespace {

/// Each block of a stream is this much larger than the preceding one, up to kMaxBlockSize.
constexpr std::size_t kBlockSizeStep = 512;
constexpr std::size_t kMaxBlockSize = 32768;

}  // namespace

void RecordStream::append_record(const Record& record) {
  if (blocks_.empty() ||
      blocks_.back().size() + kMaxEncodedRecordSize > blocks_.back().capacity()) {
    blocks_.emplace_back();
    blocks_.back().reserve(std::min(blocks_.size() * kBlockSizeStep, kMaxBlockSize));
  }
  encode_record(record, state_, blocks_.back());
}

void RecordStream::visit_records(const std::function<void(const Record&)>& visitor) const {
  CodecState state;
  Record record;
  for (const std::vector<std::byte>& block : blocks_) {
    wire::ByteReader input{block};
    while (input.get_remaining_size() > 0 && decode_record(input, state, record)) {
      visitor(record);
    }
  }
}

class History::MemoryRecorder final : public Recorder {
 public:
  explicit MemoryRecorder(ProcessId process) : process_(process) {}

  void append_record(const Record& record) override {
    streams_.try_emplace(record.robot, process_).first->second.append_record(record);
  }
  [[nodiscard]] const auto& get_streams() const { return streams_; }

 private:
  ProcessId process_;
  absl::flat_hash_map<std::uint32_t, RecordStream> streams_;
};

History::History() = default;
History::History(History&& other) noexcept = default;
History& History::operator=(History&& other) noexcept = default;
History::~History() = default;

Recorder& History::add_recorder(ProcessId process) {
  return *recorders_.emplace_back(std::make_unique<MemoryRecorder>(process));
}

Result<StreamIndex> History::index_streams(std::size_t robot_count) const {
  StreamIndex index;
  index.by_robot.resize(robot_count);
  for (const auto& recorder : recorders_) {
    // A recorder adds at most one stream to each list, so the iteration order has no effect.
    for (const auto& [robot, stream] : recorder->get_streams()) {
      if (robot == kNoRobot) {
        index.without_robot.push_back(&stream);
      } else if (robot < robot_count) {
        index.by_robot[robot].push_back(&stream);
      } else {
        return make_error("the history has records of robot {}, but the scenario has {} robots",
                          robot, robot_count);
      }
    }
  }
  return index;
}

}  // namespace mpdgram::history
