#pragma once

#include <memory>
#include <optional>

#include "core/membership/membership.h"
#include "mpdgram/robot.h"

namespace mpdgram::driver {

/// A Membership that is kept in a state directory.
///
/// Each fleet has a file of its own, so that no endpoint follows the list of a fleet that it used
/// before. An operator, who would risk driving the wrong robot, has one per set of configured keys.
class GatewayStore {
 public:
  /// Fails if a file cannot be read, because it may revoke any gateway. The files in
  /// `former_directories` count like those of the state directory, but are never written.
  [[nodiscard]] static Result<std::shared_ptr<GatewayStore>> open(
      const RobotConfig& config, bool is_operator,
      std::span<const std::filesystem::path> former_directories = {});

  /// Returns a store for another thread, with the same file and a Membership of its own. Each
  /// learns at its next save_changes what the other has saved.
  [[nodiscard]] std::shared_ptr<GatewayStore> make_replica() const;

  [[nodiscard]] const std::shared_ptr<membership::Membership>& get_membership() const {
    return membership_;
  }
  /// Logs what the membership has learned since the last call, and saves it in the background.
  void save_changes();
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const;

 private:
  struct SharedFile;

  std::shared_ptr<membership::Membership> membership_;
  std::shared_ptr<SharedFile> file_;
  /// The text revision of `membership_` that the file has.
  std::optional<std::uint64_t> saved_revision_;
  std::uint64_t merged_change_count_ = 0;  ///< The changes of the file that `membership_` has.
  bool is_save_pending_ = false;
};

}  // namespace mpdgram::driver
