#include "core/gateway/robot_registry.h"

#include <utility>

namespace mpdgram::gateway {

RobotRegistry::RobotRegistry(SharedPeerDirectory directory)
    : directory_(std::move(directory)), is_enabled_(directory_->size()) {
  for (std::size_t index = 0; index < directory_->size(); ++index) {
    is_enabled_[index] = directory_->is_authorized(static_cast<PeerId>(index));
  }
  holders_.set_directory(directory_);
}

void RobotRegistry::set_directory(SharedPeerDirectory directory) {
  directory_ = std::move(directory);
  is_enabled_.resize(directory_->size());
  holders_.set_directory(directory_);
}

void RobotRegistry::apply_change(const PeerChange& change) {
  is_enabled_[static_cast<std::size_t>(change.peer)] = change.is_authorized;
}

void RobotRegistry::remove_idle_holders(TimePoint now, const endpoint::SessionTable& sessions) {
  const auto has_connection = [&](PeerId peer) {
    const RobotRecord& record = (*this)[peer];
    return sessions.contains(record.destination.connection_id) ||
           sessions.contains(record.standby_id);
  };
  for (const PeerId peer : holders_.remove_idle_holders(now, has_connection)) {
    records_.erase(peer);
  }
}

std::optional<PeerId> RobotRegistry::find_by_key(const PublicKey& key) const {
  const auto robot = directory_->find_by_key(key);
  return robot && is_authorized(*robot) ? robot : std::nullopt;
}

std::optional<PeerId> RobotRegistry::find_by_name(std::string_view name) const {
  const auto robot = directory_->find_by_name(name);
  return robot && is_authorized(*robot) ? robot : std::nullopt;
}

RobotRecord& RobotRegistry::find_or_create_record(PeerId robot) {
  const auto [entry, is_new] = records_.try_emplace(robot);
  if (is_new && !GrantHolders::is_holder_id(robot)) {
    // The epochs belong to the key, whatever its name.
    for (auto earlier = directory_->get_predecessor(robot); earlier;
         earlier = directory_->get_predecessor(*earlier)) {
      entry->second.highest_epoch =
          std::max(entry->second.highest_epoch, (*this)[*earlier].highest_epoch);
    }
  }
  return entry->second;
}

const RobotRecord& RobotRegistry::operator[](PeerId robot) const {
  const auto entry = records_.find(robot);
  return entry != records_.end() ? entry->second : default_record_;
}

}  // namespace mpdgram::gateway
