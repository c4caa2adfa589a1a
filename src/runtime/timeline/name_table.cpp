#include "runtime/timeline/name_table.h"

#include <algorithm>

#include <fmt/format.h>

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

/// An archive may have the segments of several endpoints, so the directory is the last resort.
void add_writers_without_connection(const reconcile::SegmentIndex& log_index,
                                    const reconcile::PerRole<KeysByDirectory>& keys_by_directory,
                                    NameTable& names) {
  for (const auto& [file, name, predecessor] : log_index.segments) {
    if (!file.header || names.writer_keys.contains(file.header->segment_id)) {
      continue;
    }
    const KeysByDirectory& keys = keys_by_directory[file.header->role];
    const log::SegmentFile* const previous =
        predecessor ? &log_index.segments[*predecessor].file : nullptr;
    const bool has_same_role =
        previous != nullptr && previous->header && previous->header->role == file.header->role;
    if (const auto key = has_same_role ? names.find_writer(*previous) : std::nullopt) {
      names.writer_keys[file.header->segment_id] = *key;
    } else if (const auto entry = keys.find(get_state_directory(file)); entry != keys.end()) {
      names.writer_keys[file.header->segment_id] = entry->second;
    }
  }
}

/// The keys of each gateway, by its canonical key.
using KeyGroups = std::map<PublicKey, std::set<PublicKey>>;

KeyGroups group_gateway_keys(const reconcile::SegmentIndex& log_index) {
  KeyGroups groups;
  for (const auto& [key, connection] : log_index.connections) {
    groups[log_index.get_canonical_key(key.gateway_key)].insert(key.gateway_key);
  }
  return groups;
}

/// Gives each key without a name the name of another key of its group.
void share_gateway_names(const KeyGroups& groups, NameTable& names) {
  const auto has_name = [&](const PublicKey& key) { return !names.gateways.at(key).empty(); };
  for (const auto& [group_key, keys] : groups) {
    const auto named_key = std::ranges::find_if(keys, has_name);
    for (const PublicKey& key : keys) {
      if (named_key != keys.end() && !has_name(key)) {
        names.gateways.at(key) = names.gateways.at(*named_key);
      }
    }
  }
}

}  // namespace

std::optional<PublicKey> NameTable::find_writer(const log::SegmentFile& file) const {
  const auto entry = file.header ? writer_keys.find(file.header->segment_id) : writer_keys.end();
  return entry != writer_keys.end() ? std::optional{entry->second} : std::nullopt;
}

std::string NameTable::get_robot_name(const PublicKey& key, Epoch epoch) const {
  const auto names = robots.find(key);
  if (names == robots.end()) {
    return to_string(key);
  }
  const auto later = names->second.upper_bound(epoch);
  return (later == names->second.begin() ? later : std::prev(later))->second;
}

path get_state_directory(const log::SegmentFile& file) {
  const path directory = reconcile::get_log_parent(file);
  return reconcile::is_of_operator_link(file) ? directory.parent_path() : directory;
}

NameTable build_name_table(const reconcile::SegmentIndex& log_index) {
  NameTable names;
  reconcile::PerRole<KeysByDirectory> keys_by_directory;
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
        const log::SegmentFile& file = log_index.segments[appearance.segment_index].file;
        names.writer_keys[file.header->segment_id] = key.get_key(role);
        keys_by_directory[role][get_state_directory(file)] = key.get_key(role);
      }
    }
  }
  add_writers_without_connection(log_index, keys_by_directory, names);
  const KeyGroups key_groups = group_gateway_keys(log_index);
  share_gateway_names(key_groups, names);
  for (const auto& [directory, key] : keys_by_directory.gateway) {
    set_default(names.gateways.at(key), get_distinct_name(directory, keys_by_directory.gateway));
  }
  share_gateway_names(key_groups, names);
  for (auto& [key, name] : names.gateways) {
    set_default(name, to_string(key));
  }
  return names;
}

}  // namespace mpdgram::timeline
