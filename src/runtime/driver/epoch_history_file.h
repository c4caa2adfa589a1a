#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include <absl/container/btree_map.h>

#include "core/gateway/epoch_history.h"
#include "runtime/log/background_file_writer.h"

namespace mpdgram::driver {

/// An EpochHistory in a gateway's state directory. A change is appended within a second, and
/// the greatest epoch of a key's lines counts. Thread-safe.
class EpochHistoryFile final : public gateway::EpochHistory {
 public:
  using Epochs = absl::btree_map<PublicKey, Epoch>;

  /// Reads the saved epochs, if any. Damaged lines are reported and skipped, because the robots
  /// know their epochs too. The caller must hold the StateLock of `state_directory`.
  [[nodiscard]] static Result<std::shared_ptr<EpochHistoryFile>> open(
      const std::filesystem::path& state_directory);
  EpochHistoryFile(std::filesystem::path path, Epochs epochs);

  [[nodiscard]] Epoch get_highest_epoch(const PublicKey& robot_key) const override;
  void record_epoch(const PublicKey& robot_key, Epoch epoch) override;
  [[nodiscard]] Epoch read_clock_epoch() const override;
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const { return writer_.get_error(); }

 private:
  [[nodiscard]] Result<void> save_changes(const std::filesystem::path& path);
  /// Returns false if the file must be replaced instead.
  [[nodiscard]] bool append_lines(const std::filesystem::path& path, std::string_view lines);

  mutable std::mutex mutex_;
  Epochs epochs_;
  Epochs unsaved_epochs_;
  // Only the writer's thread uses the next two.
  /// Empty unless this object wrote the file's last line, which is therefore complete.
  std::optional<std::uint64_t> file_size_;
  std::uint64_t max_file_size_ = 0;
  log::BackgroundFileWriter writer_;  ///< Last, because its thread uses the other members.
};

}  // namespace mpdgram::driver
