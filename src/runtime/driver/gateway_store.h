#pragma once

#include <memory>
#include <optional>

#include "core/membership/membership.h"
#include "mpdgram/robot.h"
#include "runtime/log/state_file.h"

namespace mpdgram::driver {

/// A Membership that is kept in a state directory.
///
/// Each fleet has a file of its own, so that no endpoint follows the list of a fleet that it used
/// before. An operator, who would risk driving the wrong robot, has one per set of configured keys.
class GatewayStore {
 public:
  explicit GatewayStore(const RobotConfig& config, bool is_operator = false);

  [[nodiscard]] const std::shared_ptr<membership::Membership>& get_membership() const {
    return membership_;
  }
  /// Logs what the membership has learned since the last call, and saves it in the background.
  void save_changes();
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const { return file_.get_error(); }

 private:
  struct StoreFile {
    std::filesystem::path path;
    std::string text;
    std::vector<membership::SavedState> other_states;  ///< Of the other files.
  };

  [[nodiscard]] static StoreFile select_file(const RobotConfig& config, bool is_operator);
  GatewayStore(const RobotConfig& config, const StoreFile& file);

  std::shared_ptr<membership::Membership> membership_;
  std::optional<std::uint64_t> saved_revision_;
  bool is_save_pending_ = false;
  log::StateFile<std::string> file_;
};

}  // namespace mpdgram::driver
