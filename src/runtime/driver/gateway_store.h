#pragma once

#include <memory>

#include "core/membership/membership.h"
#include "mpdgram/robot.h"
#include "runtime/log/state_file.h"

namespace mpdgram::driver {

/// A Membership that is kept in a state directory. The endpoints of one thread may share it.
///
/// Each fleet has a file of its own. A file belongs to the fleet of a configuration if it has one
/// of the configured keys, so that no endpoint follows the list of a fleet that it used before.
class GatewayStore {
 public:
  /// A robot also keeps a file that does not say to which fleet it belongs, because nobody may be
  /// able to reach it otherwise. An operator would risk driving the wrong robot.
  explicit GatewayStore(const RobotConfig& config, bool is_operator = false);

  [[nodiscard]] const std::shared_ptr<membership::Membership>& get_membership() const {
    return membership_;
  }
  /// Logs what the membership has learned since the last call, and saves it in the background.
  void save_changes();
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const { return file_.get_error(); }

 private:
  GatewayStore(const RobotConfig& config, const std::filesystem::path& path);

  std::shared_ptr<membership::Membership> membership_;
  std::uint64_t saved_revision_ = 0;
  log::StateFile<std::string> file_;
};

}  // namespace mpdgram::driver
