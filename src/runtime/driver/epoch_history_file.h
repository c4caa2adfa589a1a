#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "core/gateway/epoch_history.h"
#include "runtime/log/state_file.h"

namespace mpdgram::driver {

/// An EpochHistory in a gateway's state directory. A change is written within a second.
/// Thread-safe.
class EpochHistoryFile final : public gateway::EpochHistory {
 public:
  using Epochs = std::map<PublicKey, Epoch>;

  /// Reads the saved epochs, if any. Damaged lines are reported and skipped, because the robots
  /// know their epochs too. The caller must hold the StateLock of `state_directory`.
  [[nodiscard]] static Result<std::shared_ptr<EpochHistoryFile>> open(
      const std::filesystem::path& state_directory);
  EpochHistoryFile(std::filesystem::path path, Epochs epochs);

  [[nodiscard]] Epoch get_highest_epoch(const PublicKey& robot_key) const override;
  void record_epoch(const PublicKey& robot_key, Epoch epoch) override;
  [[nodiscard]] Epoch read_clock_epoch() const override;
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const { return file_.get_error(); }

 private:
  log::StateFile<Epochs> file_;
};

}  // namespace mpdgram::driver
