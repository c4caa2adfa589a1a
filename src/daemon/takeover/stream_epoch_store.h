#pragma once

#include "daemon/takeover/shared_record.h"
#include "mpdgram/robot.h"
#include "runtime/log/state_file.h"

namespace mpdgram::daemon {

/// Keeps takeover::StationConfig::latest_epoch of one operator across restarts.
///
/// Shared memory survives a crash and a lost disk. The file in the state directory survives a
/// reboot or a new container, which the operator's applications can outlive.
class StreamEpochStore {
 public:
  /// `config` has the operator's key and state directory.
  explicit StreamEpochStore(const RobotConfig& config);

  /// Includes what release 0.4.0 and earlier have stored for `robot_name`.
  [[nodiscard]] Epoch load_epoch(std::string_view robot_name) const;
  /// Never waits for the disk.
  void store_epoch(Epoch epoch);

 private:
  PublicKey key_;
  SharedRecord record_;
  std::filesystem::path path_;
  log::StateFile<std::uint64_t> file_;
};

}  // namespace mpdgram::daemon
