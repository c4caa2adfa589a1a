#include "runtime/timeline/name_table.h"

#include <algorithm>

#include <fmt/format.h>

#include "runtime/log/log_config.h"

namespace mpdgram::timeline {
namespace {

using std::filesystem::path;
using KeysByDirectory = std::map<path, PublicKey>;

path get_state_directory(const path& segment_directory) {
  const path directory =
      std::filesystem::absolute(segment_directory / "").lexically_normal().parent_path();
  return directory.filename() == log::kLogDirectoryName ? directory.parent_path() : directory;
}

/// Returns the shortest suffix of the state directory's path that no other gateway's path has.
std::string get_distinct_name(const path& segment_directory, const KeysByDirectory& gateway_keys) {
  path parent = get_state_directory(segment_directory);
  std::string suffix;
  const auto has_suffix = [&](const auto& entry) {
    return get_state_directory(entry.first).string().ends_with(suffix);
  };
  do {
    suffix = fmt::format("/{}{}", parent.filename().string(), suffix);
    parent = parent.parent_path();
  } while (parent.has_relative_path() && std::ranges::count_if(gateway_keys, has_suffix) > 1);
  return suffix.substr(1);
}

}  // namespace

NameTable build_name_table(const reconcile::SegmentIndex& log_index) {
  NameTable names;
  reconcile::PerRole<KeysByDirectory> writer_keys;
  const auto set_default = [](std::string& name, const std::string& candidate) {
    name = name.empty() ? candidate : name;
  };
  for (const auto& [key, connection] : log_index.connections) {
    set_default(names.robots[key.robot_key], connection.names.robot);
    set_default(names.gateways[key.gateway_key], connection.names.gateway);
    for (const log::Role role : reconcile::kRoles) {
      for (const reconcile::Appearance& appearance : connection.appearances[role]) {
        writer_keys[role][log_index.segments[appearance.segment_index].file.path.parent_path()] =
            role == log::Role::robot ? key.robot_key : key.gateway_key;
      }
    }
  }
  for (auto& [key, name] : names.robots) {
    set_default(name, to_string(key));
  }
  for (const auto& [directory, key] : writer_keys.robot) {
    names.writers[directory] = names.robots.at(key);
  }
  for (const auto& [directory, key] : writer_keys.gateway) {
    set_default(names.gateways.at(key), get_distinct_name(directory, writer_keys.gateway));
    names.writers[directory] = names.gateways.at(key);
  }
  for (auto& [key, name] : names.gateways) {
    set_default(name, to_string(key));
  }
  return names;
}

}  // namespace mpdgram::timeline
