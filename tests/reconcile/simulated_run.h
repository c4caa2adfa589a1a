#pragma once

#include <deque>
#include <fstream>

#include "runtime/log/segment_directory.h"
#include "runtime/log/segment_reader.h"
#include "runtime/log/segment_recovery.h"
#include "runtime/log/segment_writer.h"

namespace mpdgram::reconcile {

inline void remove_trailer(const std::filesystem::path& segment) {
  resize_file(segment, file_size(segment) - log::kSegmentTrailerSize);
}

/// The logs of one process, opened as by open_log_writer but without threads.
class SimulatedRun {
 public:
  SimulatedRun(log::LogConfig config, std::vector<PublicKey> keys, std::size_t worker_count = 1,
               bool is_operator = false)
      : state_directory_(config.state_directory) {
    create_directories(state_directory_ / log::kLogDirectoryName);
    config.run = std::make_shared<log::Run>(state_directory_, std::move(keys), is_operator);
    log::recover_segments(state_directory_ / log::kLogDirectoryName,
                          config.run->get_previous_run());
    for (; config.worker_index < worker_count; ++config.worker_index) {
      writers_.emplace_back(config).record_start({});
    }
  }

  [[nodiscard]] Result<void> commit_batch(const LogBatch& batch, WallTime time = {},
                                          std::size_t worker_index = 0) {
    return writers_.at(worker_index).commit_batch(time, batch);
  }

  /// Returns those in the state directory that have no trailer.
  [[nodiscard]] std::vector<std::filesystem::path> list_open_segments() const {
    auto segments = log::find_segments(state_directory_).value();
    std::erase_if(segments, [](const auto& path) {
      return !log::inspect_segment(path)->is_live || log::inspect_segment(path)->end;
    });
    return segments;
  }

  void stop() { writers_.clear(); }

  /// Ends the run, and undoes the writes of an orderly exit.
  void crash() {
    const auto segments = list_open_segments();
    std::string state;
    std::getline(std::ifstream{state_directory_ / "last-run"}, state);
    stop();
    std::ranges::for_each(segments, remove_trailer);
    std::fstream{state_directory_ / "last-run"} << state;
  }

 private:
  std::filesystem::path state_directory_;
  std::deque<log::SegmentWriter> writers_;
};

}  // namespace mpdgram::reconcile
