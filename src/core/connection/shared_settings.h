#pragma once

#include <array>

#include "core/wire/control_options.h"

namespace mpdgram::connection {

/// The settings that either end may set. Each is a last-writer-wins register whose
/// version is a Lamport clock: even for the robot's writes and odd for the gateway's, so that
/// concurrent writes converge to the gateway's value.
class SharedSettings {
 public:
  SharedSettings(bool is_robot, const TransportPolicy& policy)
      : settings_{{{wire::SettingKind::profile, 0, static_cast<std::uint8_t>(policy.profile)},
                   {wire::SettingKind::weight, 0, policy.weight},
                   {wire::SettingKind::relay_delay, 0, 0}}},
        is_robot_(is_robot) {}

  /// Sets a value at this end, and returns the message for the peer.
  [[nodiscard]] wire::Setting set_value(wire::SettingKind kind, std::uint8_t value) {
    wire::Setting& setting = settings_[static_cast<std::size_t>(kind)];
    setting.version = (setting.version | 1U) + (is_robot_ ? 1 : 2);
    setting.value = value;
    return setting;
  }

  /// Applies the peer's `update` unless this end has a later version. Versions wrap.
  void merge_setting(const wire::Setting& update) {
    wire::Setting& setting = settings_[static_cast<std::size_t>(update.kind)];
    if (static_cast<std::int32_t>(update.version - setting.version) > 0) {
      setting = update;
    }
  }

  [[nodiscard]] Profile get_profile() const {
    return Profile{get_value(wire::SettingKind::profile)};
  }
  [[nodiscard]] std::uint8_t get_weight() const { return get_value(wire::SettingKind::weight); }
  [[nodiscard]] Duration get_relay_delay() const {
    return get_value(wire::SettingKind::relay_delay) * wire::kRelayDelayUnit;
  }

 private:
  [[nodiscard]] std::uint8_t get_value(wire::SettingKind kind) const {
    return settings_[static_cast<std::size_t>(kind)].value;
  }

  std::array<wire::Setting, wire::kSettingKindCount> settings_;
  bool is_robot_;
};

}  // namespace mpdgram::connection
