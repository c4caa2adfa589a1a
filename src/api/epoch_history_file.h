#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "fleet/epoch_history.h"

namespace mpdgram::api {

/// An EpochHistory in a gateway's state directory. A thread saves every change at once, and the
/// destructor waits for it. Thread-safe.
class EpochHistoryFile final : public fleet::EpochHistory {
 public:
  using Epochs = std::map<PublicKey, Epoch>;

  /// Reads the saved epochs, if any. The caller must hold the StateLock of `state_directory`.
  [[nodiscard]] static Result<std::shared_ptr<EpochHistoryFile>> open(
      const std::filesystem::path& state_directory);
  EpochHistoryFile(std::filesystem::path path, Epochs epochs);

  [[nodiscard]] Epoch get_highest_epoch(const PublicKey& robot_key) const override;
  void record_epoch(const PublicKey& robot_key, Epoch epoch) override;
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const;

 private:
  void save_changes(const std::stop_token& stop_token);

  std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::condition_variable_any change_condition_;
  Epochs epochs_;
  bool has_unsaved_changes_ = false;
  std::string error_;
  std::jthread writer_thread_;  ///< Last, because it uses the other members.
};

}  // namespace mpdgram::api
