#include "core/gateway/robot_registry.h"

#include <set>
#include <utility>

#include "base/peer_name.h"

namespace mpdgram::gateway {
namespace {

Result<void> validate_robots(const std::vector<Peer>& robots) {
  std::set<std::string> names;
  std::map<PublicKey, std::string_view> names_by_key;
  for (const Peer& robot : robots) {
    const auto& [name, key, role] = robot;
    if (name.empty()) {
      return make_error("the robot with the public key {} has no name", to_string(key));
    }
    if (!names.insert(get_qualified_name(robot)).second) {
      return make_error("the robot name '{}' is repeated", name);
    }
    if (const auto [entry, is_new] = names_by_key.emplace(key, name); !is_new) {
      return make_error(ErrorCode::invalid_key, "the robots '{}' and '{}' have the same public key",
                        entry->second, name);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<PeerChange>> RobotRegistry::list_changes(const std::vector<Peer>& robots) const {
  return validate_robots(robots).map([&] {
    std::vector<Peer> authorized_robots;
    authorized_robots.reserve(authorized_ids_by_name_.size());
    for (const auto& [name, id] : authorized_ids_by_name_) {
      authorized_robots.push_back((*this)[id].identity);
    }
    return list_peer_changes(authorized_robots, robots);
  });
}

PeerId RobotRegistry::apply_change(const PeerChange& change) {
  const PeerId id = find_or_create_record(change.peer);
  (*this)[id].is_authorized = change.is_authorized;
  if (change.is_authorized) {
    authorized_ids_by_name_.emplace(get_qualified_name(change.peer), id);
  } else {
    authorized_ids_by_name_.erase(get_qualified_name(change.peer));
  }
  return id;
}

std::optional<PeerId> RobotRegistry::find_by_key(const PublicKey& key) const {
  const auto entry = ids_by_key_.find(key);
  if (entry == ids_by_key_.end() || !(*this)[entry->second].is_authorized) {
    return std::nullopt;
  }
  return entry->second;
}

std::optional<PeerId> RobotRegistry::find_by_name(std::string_view name) const {
  const auto entry = authorized_ids_by_name_.find(name);
  return entry != authorized_ids_by_name_.end() ? std::optional{entry->second} : std::nullopt;
}

PeerId RobotRegistry::find_or_create_record(const Peer& robot) {
  Epoch highest_epoch = 0;
  if (const auto entry = ids_by_key_.find(robot.public_key); entry != ids_by_key_.end()) {
    RobotRecord& record = (*this)[entry->second];
    if (record.identity == robot) {
      return entry->second;
    }
    highest_epoch = record.highest_epoch;
  }
  const auto id = static_cast<PeerId>(records_.size());
  records_.push_back({.identity = robot, .highest_epoch = highest_epoch});
  ids_by_key_[robot.public_key] = id;
  return id;
}

}  // namespace mpdgram::gateway
