#include "runtime/timeline/name_table.h"

#include <algorithm>

#include <fmt/format.h>

#include "runtime/log/log_config.h"

namespace mpdgram::timeline {
namespace {

using std::filesystem::path;
using KeysByDirectory = std::map<path, std::set<PublicKey>>;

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

/// Returns the key that each segment states, or that the connections of an old one have.
std::map<std::uint64_t, PublicKey> find_writer_keys(const reconcile::SegmentIndex& log_index) {
  std::map<std::uint64_t, PublicKey> keys;
  for (const reconcile::InputSegment& segment : log_index.segments) {
    if (segment.file.writer && !segment.file.writer->keys.empty()) {
      keys[segment.file.header->segment_id] = segment.file.writer->keys.front();
    }
  }
  for (const auto& [key, connection] : log_index.connections) {
    for (const log::Role role : reconcile::kRoles) {
      for (const reconcile::Appearance& appearance : connection.appearances[role]) {
        keys.emplace(log_index.segments[appearance.segment_index].file.header->segment_id,
                     key.get_key(role));
      }
    }
  }
  return keys;
}

std::string find_nearest_name(const std::map<Epoch, std::string>& names, Epoch epoch) {
  const auto later = names.upper_bound(epoch);
  return (later == names.begin() ? later : std::prev(later))->second;
}

}  // namespace

std::optional<PublicKey> NameTable::find_writer(const log::SegmentFile& file) const {
  const auto entry = file.header ? writer_keys.find(file.header->segment_id) : writer_keys.end();
  return entry != writer_keys.end() ? std::optional{entry->second} : std::nullopt;
}

std::string NameTable::get_robot_name(const PublicKey& key, Epoch epoch) const {
  const auto names = robots.find(key);
  return names == robots.end() ? to_string(key) : find_nearest_name(names->second, epoch);
}

std::string NameTable::get_gateway_name(const PublicKey& key, Epoch epoch) const {
  const auto names = gateway_addresses.find(key);
  return names == gateway_addresses.end() ? gateways.at(key)
                                          : find_nearest_name(names->second, epoch);
}

path get_state_directory(const log::SegmentFile& file) {
  path directory = std::filesystem::absolute(file.path).lexically_normal().parent_path();
  directory = directory.filename() == log::kLogDirectoryName ? directory.parent_path() : directory;
  const bool is_of_link = file.header && file.header->role == log::Role::robot &&
                          directory.filename().string().starts_with("gateway-");
  return is_of_link ? directory.parent_path() : directory;
}

NameTable build_name_table(const reconcile::SegmentIndex& log_index) {
  NameTable names{.writer_keys = find_writer_keys(log_index)};
  std::map<PublicKey, std::string> names_by_canonical_key;
  for (const auto& [key, connection] : log_index.connections) {
    if (!connection.names.robot.empty()) {
      names.robots[key.robot_key][key.epoch] = connection.names.robot;
    }
    if (!connection.names.gateway.empty()) {
      names.gateway_addresses[key.gateway_key][key.epoch] = connection.names.gateway;
      names_by_canonical_key.emplace(log_index.get_canonical_key(key.gateway_key),
                                     connection.names.gateway);
    }
  }
  KeysByDirectory keys_by_directory;
  for (const reconcile::InputSegment& segment : log_index.segments) {
    if (const auto key = names.find_writer(segment.file);
        key && segment.file.header->role == log::Role::gateway) {
      keys_by_directory[get_state_directory(segment.file)].insert(
          log_index.get_canonical_key(*key));
    }
  }
  for (const auto& [directory, keys] : keys_by_directory) {
    if (keys.size() == 1) {
      names_by_canonical_key.emplace(*keys.begin(),
                                     get_distinct_name(directory, keys_by_directory));
    }
  }
  const auto add_gateway = [&](const PublicKey& key) {
    const auto name =
        names_by_canonical_key.try_emplace(log_index.get_canonical_key(key), to_string(key)).first;
    names.gateways.emplace(key, name->second);
  };
  std::ranges::for_each(log_index.writer_keys.gateway, add_gateway);
  for (const auto& [key, connection] : log_index.connections) {
    add_gateway(key.gateway_key);
  }
  return names;
}

}  // namespace mpdgram::timeline
