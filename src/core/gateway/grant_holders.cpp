#include "core/gateway/grant_holders.h"

#include <algorithm>

#include "base/duration_math.h"
#include "base/peer_name.h"

namespace mpdgram::gateway {
namespace {

/// Also bounds the time until a step of the wall clock ends a grant.
constexpr Duration kHolderSweepInterval = std::chrono::seconds{1};
/// A holder counts towards kMaxDelegateCount for as long as its handshake may be confirmed.
constexpr int kMaxActiveSweepCount = 6;
/// Outlasts the events, outcomes and parked requests of a connection.
constexpr int kMaxIdleSweepCount = 90;

bool is_listed(const SharedPeerDirectory& directory, const PublicKey& key) {
  const auto peer = directory ? directory->find_by_key(key) : std::nullopt;
  return peer && directory->is_authorized(*peer);
}

}  // namespace

void GrantHolders::set_verifier(TimePoint now, SharedCredentialVerifier verifier) {
  verifier_ = std::move(verifier);
  check_time_ = holders_.empty() ? kNever : now;
}

void GrantHolders::set_directory(SharedPeerDirectory directory) {
  if (directory != directory_) {
    directory_ = std::move(directory);
    check_time_ = holders_.empty() ? kNever : kDistantPast;
  }
}

Result<Grant, GrantError> GrantHolders::verify_credential(crypto::ByteView credential,
                                                          const PublicKey& operator_key) const {
  if (!verifier_) {
    return tl::unexpected{GrantError::unknown_issuer};
  }
  return verifier_->verify_credential(credential, operator_key);
}

std::optional<PeerId> GrantHolders::find_or_add_holder(TimePoint now, const Grant& grant,
                                                       const PublicKey& operator_key) {
  std::size_t delegate_count = 0;
  for (auto entry = ids_.lower_bound({grant.holder_key, {}, {}});
       entry != ids_.end() && std::get<0>(entry->first) == grant.holder_key; ++entry) {
    const Holder& holder = holders_.at(entry->second);
    delegate_count += holder.idle_sweep_count <= kMaxActiveSweepCount &&
                              holder.identity.public_key != operator_key
                          ? 1
                          : 0;
  }
  if (delegate_count >= kMaxDelegateCount) {
    return std::nullopt;
  }
  const auto [entry, is_new] =
      ids_.try_emplace({grant.holder_key, operator_key, grant.name}, PeerId{next_id_});
  Holder& holder = holders_[entry->second];
  if (is_new) {
    ++next_id_;
    holder.identity = {make_holder_name(grant.name, operator_key), operator_key,
                       PeerRole::operator_station};
    sweep_time_ = std::min(sweep_time_, now + kHolderSweepInterval);
  }
  holder.idle_sweep_count = 0;
  if (!holder.grant) {
    set_grant(now, entry->second, grant);
  }
  return entry->second;
}

void GrantHolders::set_grant(TimePoint now, PeerId peer, const Grant& grant) {
  Holder& holder = holders_.at(peer);
  holder.grant = grant;
  holder.deadline.update_time(now, *verifier_, grant);
  check_time_ = std::min({check_time_, holder.deadline.get_time(), now + kHolderSweepInterval});
}

const Peer* GrantHolders::find_identity(PeerId peer) const {
  const auto entry = holders_.find(peer);
  return entry != holders_.end() ? &entry->second.identity : nullptr;
}

const Grant* GrantHolders::find_grant(PeerId peer, TimePoint now) const {
  const auto entry = holders_.find(peer);
  return entry != holders_.end() && entry->second.grant && now < entry->second.deadline.get_time()
             ? &*entry->second.grant
             : nullptr;
}

std::vector<PeerId> GrantHolders::take_ended_holders(TimePoint now) {
  std::vector<PeerId> ended_holders;
  if (now < check_time_) {
    return ended_holders;
  }
  check_time_ = kNever;
  for (auto& [peer, holder] : holders_) {
    if (!holder.grant) {
      continue;
    }
    holder.deadline.update_time(now, *verifier_, *holder.grant);
    if (holder.deadline.get_time() <= now || is_listed(directory_, holder.identity.public_key) ||
        is_listed(directory_, holder.grant->holder_key)) {
      holder.grant.reset();
      holder.deadline = {};
      ended_holders.push_back(peer);
    } else {
      check_time_ = std::min({check_time_, holder.deadline.get_time(), now + kHolderSweepInterval});
    }
  }
  std::ranges::sort(ended_holders);  // The order of the hash table differs between processes.
  return ended_holders;
}

std::vector<PeerId> GrantHolders::remove_idle_holders(
    TimePoint now, absl::FunctionRef<bool(PeerId)> has_connection) {
  std::vector<PeerId> removed_holders;
  if (now < sweep_time_) {
    return removed_holders;
  }
  std::erase_if(ids_, [&](const auto& entry) {
    int& sweep_count = holders_.at(entry.second).idle_sweep_count;
    sweep_count = has_connection(entry.second) ? 0 : sweep_count + 1;
    if (sweep_count <= kMaxIdleSweepCount) {
      return false;
    }
    holders_.erase(entry.second);
    removed_holders.push_back(entry.second);
    return true;
  });
  sweep_time_ = holders_.empty() ? kNever : now + kHolderSweepInterval;
  return removed_holders;
}

}  // namespace mpdgram::gateway
