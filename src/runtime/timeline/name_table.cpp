#include "runtime/timeline/name_table.h"

#include <algorithm>

#include <fmt/format.h>

#include "runtime/log/log_config.h"

namespace mpdgram::timeline {
namespace {

using std::filesystem::path;
using KeysByDirectory = std::map<path, PublicKey>;

/// Returns the shortest suffix of the state directory's path that no other gateway's path has.
std::string get_distinct_name(const path& state_directory, const KeysByDirectory& gateway_keys) {
  path parent = state_directory;
  std::string suffix;
  const auto has_suffix = [&](const auto& entry) { return entry.first.string().ends_with(suffix); };
  do {
    suffix = fmt::format("/{}{}", parent.filename().string(), suffix);
    parent = parent.parent_path();
  } while (parent.has_relative_path() && std::ranges::count_if(gateway_keys, has_suffix) > 1);
  return suffix.substr(1);
}

}  // namespace

std::string NameTable::get_robot_name(const PublicKey& key, Epoch epoch) const {
  const auto names = robots.find(key);
  if (names == robots.end()) {
    return to_string(key);
  }
  const auto later = names->second.upper_bound(epoch);
  return (later == names->second.begin() ? later : std::prev(later))->second;
}

path get_state_directory(const log::SegmentFile& file) {
  path directory = std::filesystem::absolute(file.path).lexically_normal().parent_path();
  if (directory.filename() == log::kLogDirectoryName) {
    directory = directory.parent_path();
  }
  const bool is_operator_link = file.header && file.header->role == log::Role::robot &&
                                directory.filename().string().starts_with("gateway-");
  return is_operator_link ? directory.parent_path() : directory;
}

NameTable build_name_table(const reconcile::SegmentIndex& log_index) {
  NameTable names;
  const auto set_default = [](std::string& name, const std::string& candidate) {
    name = name.empty() ? candidate : name;
  };
  for (const auto& [key, connection] : log_index.connections) {
    if (!connection.names.robot.empty()) {
      names.robots[key.robot_key][key.epoch] = connection.names.robot;
    }
    set_default(names.gateways[key.gateway_key], connection.names.gateway);
    for (const log::Role role : reconcile::kRoles) {
      for (const reconcile::Appearance& appearance : connection.appearances[role]) {
        names.writer_keys[role]
                         [get_state_directory(log_index.segments[appearance.segment_index].file)] =
            key.get_key(role);
      }
    }
  }
  for (const auto& [directory, key] : names.writer_keys.gateway) {
    set_default(names.gateways.at(key), get_distinct_name(directory, names.writer_keys.gateway));
  }
  for (auto& [key, name] : names.gateways) {
    set_default(name, to_string(key));
  }
  return names;
}

}  // namespace mpdgram::timeline
