#include "core/gateway/peer_directory.h"

#include <algorithm>

#include "base/error.h"
#include "base/peer_name.h"

namespace mpdgram::gateway {

std::size_t PeerDirectory::KeyHash::operator()(const PublicKey* key) const {
  return absl::Hash<decltype(key->bytes)>{}(key->bytes);
}

Result<SharedPeerDirectory> PeerDirectory::replace_peers(std::span<const Peer> peers) const {
  const auto new_count = static_cast<std::size_t>(
      std::ranges::count_if(peers, [this](const Peer& peer) { return !has_entry(peer); }));
  const auto block = std::make_shared<std::vector<Peer>>();
  block->reserve(new_count);

  auto next = std::make_shared<PeerDirectory>();
  next->blocks_ = blocks_;
  if (new_count > 0) {
    next->blocks_.push_back(block);
  }
  next->entries_.reserve(size() + new_count);
  for (const Entry& entry : entries_) {
    next->entries_.push_back({.peer = entry.peer, .predecessor = entry.predecessor});
  }
  next->ids_by_key_ = ids_by_key_;
  next->ids_by_key_.reserve(ids_by_key_.size() + new_count);
  next->ids_by_name_.reserve(peers.size());
  for (const Peer& peer : peers) {
    if (const auto result = next->authorize_peer(peer, *block); !result) {
      return tl::unexpected{result.error()};
    }
  }
  return next;
}

bool PeerDirectory::has_entry(const Peer& peer) const {
  const auto entry = ids_by_key_.find(&peer.public_key);
  return entry != ids_by_key_.end() && get_peer(entry->second) == peer;
}

Result<void> PeerDirectory::authorize_peer(const Peer& peer, std::vector<Peer>& block) {
  if (peer.name.empty()) {
    return make_error("the robot with the public key {} has no name", to_string(peer.public_key));
  }
  const auto [name_entry, is_new_name] = ids_by_name_.try_emplace(get_qualified_name(peer));
  if (!is_new_name) {
    return make_error("the robot name '{}' is repeated", peer.name);
  }
  const auto key_entry = ids_by_key_.find(&peer.public_key);
  const auto latest_id =
      key_entry == ids_by_key_.end() ? std::nullopt : std::optional{key_entry->second};
  if (latest_id && is_authorized(*latest_id)) {
    return make_error(ErrorCode::invalid_key, "the robots '{}' and '{}' have the same public key",
                      get_peer(*latest_id).name, peer.name);
  }
  if (latest_id && get_peer(*latest_id) == peer) {
    name_entry->second = *latest_id;
  } else {
    name_entry->second = static_cast<PeerId>(size());
    entries_.push_back({.peer = &block.emplace_back(peer), .predecessor = latest_id});
    ids_by_key_[&block.back().public_key] = name_entry->second;
  }
  entries_[static_cast<std::size_t>(name_entry->second)].is_authorized = true;
  robot_count_ += peer.role == PeerRole::robot ? 1 : 0;
  return {};
}

std::vector<PeerChange> PeerDirectory::list_changes(const PeerDirectory& previous) const {
  std::vector<PeerChange> changes;
  for (const bool new_state : {false, true}) {
    for (std::size_t index = 0; index < size(); ++index) {
      const auto peer = static_cast<PeerId>(index);
      if (is_authorized(peer) == new_state && previous.is_authorized(peer) != new_state) {
        changes.push_back({peer, new_state});
      }
    }
  }
  return changes;
}

std::optional<PeerId> PeerDirectory::find_by_key(const PublicKey& key) const {
  const auto entry = ids_by_key_.find(&key);
  return entry != ids_by_key_.end() && is_authorized(entry->second) ? std::optional{entry->second}
                                                                    : std::nullopt;
}

std::optional<PeerId> PeerDirectory::find_by_name(std::string_view name) const {
  const auto entry = ids_by_name_.find(absl::string_view{name.data(), name.size()});
  return entry != ids_by_name_.end() ? std::optional{entry->second} : std::nullopt;
}

}  // namespace mpdgram::gateway
