#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "core/robot/robot_core.h"

namespace mpdgram::paths {

/// Passes a driver's paths to a robot core, with the application's settings applied. Settings
/// belong to names, so they survive the removal and return of a device.
///
/// A path named "GROUP/DEVICE" is one match of a device pattern. A setting for "GROUP" applies to
/// all its matches, present and future.
class PathRegistry {
 public:
  static constexpr char kGroupSeparator = '/';

  explicit PathRegistry(robot::InitiatorCore& core) : core_(core) {}

  /// The driver calls these two instead of the core's functions of the same names.
  void set_path(TimePoint now, PathId path_id, const robot::LocalPath& path);
  void remove_path(TimePoint now, PathId path_id);

  /// These two last until expire_settings is called at or after `expiry`.
  [[nodiscard]] Result<void> set_priority(TimePoint now, std::string_view name, unsigned priority,
                                          TimePoint expiry = kNever);
  [[nodiscard]] Result<void> set_available(TimePoint now, std::string_view name, bool is_available,
                                           TimePoint expiry = kNever);
  /// Returns true if a setting has expired.
  bool expire_settings(TimePoint now);
  /// `name` must be that of one path, and not of a group.
  [[nodiscard]] Result<void> report_queue(TimePoint now, std::string_view name,
                                          std::size_t queued_bytes);
  [[nodiscard]] bool is_available(PathId path_id) const {
    return settings_.at(paths_.at(path_id).name).is_available;
  }

 private:
  struct Settings {
    std::optional<std::uint8_t> priority;
    bool is_available = true;
    TimePoint priority_expiry = kNever;
    TimePoint availability_expiry = kNever;
    friend bool operator==(const Settings&, const Settings&) = default;
  };

  template <typename Update>
  Result<void> update_settings(TimePoint now, std::string_view name, Update update);
  void publish_path(TimePoint now, PathId path_id, robot::LocalPath path);

  robot::InitiatorCore& core_;
  std::map<PathId, robot::LocalPath> paths_;
  std::map<std::string, Settings, std::less<>> settings_;
};

}  // namespace mpdgram::paths
