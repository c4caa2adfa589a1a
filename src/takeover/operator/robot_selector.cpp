#include "takeover/operator/robot_selector.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// An instance that has missed this many requests of which another answered is not connected.
constexpr Duration kInstanceSilence = std::chrono::milliseconds{500};
/// Longer than the turns of two robots that displace each other at one gateway.
constexpr Duration kReplacementSilence = std::chrono::seconds{3};
/// Three of an observer's requests.
constexpr Duration kUnboundSilence = std::chrono::milliseconds{1500};
constexpr Duration kDuplicateProofDuration = std::chrono::seconds{2};
constexpr std::size_t kMaxInstanceCount = 16;

}  // namespace

bool RobotSelector::record_status(TimePoint now, TimePoint send_time, const LeaseStatus& status,
                                  bool is_bound, bool is_own_lease_id) {
  const InstanceId id = status.identity.instance;
  if (!instances_.contains(id) && instances_.size() == kMaxInstanceCount) {
    instances_.erase(std::ranges::min_element(instances_, {}, [this](const auto& entry) {
      return entry.first == selected_ ? kNever : entry.second.last_send_time;
    }));
  }
  Instance& sender =
      instances_.try_emplace(id, Instance{status.identity.installation, now}).first->second;
  sender.last_send_time = send_time;
  bool has_proof = status.has_duplicate;
  for (auto& [other_id, other] : instances_) {
    // Two instances overlap if each has sent a status after one of the other had arrived.
    if (other_id != id && sender.last_send_time > other.first_arrival_time &&
        other.last_send_time > sender.first_arrival_time) {
      has_proof = has_proof || now < other.last_send_time + kDuplicateProofDuration;
      sender.is_duplicate = sender.is_duplicate || other_id == selected_;
      other.is_duplicate = other.is_duplicate || id == selected_;
    }
  }
  if (has_proof) {
    duplicate_expiry_ = now + kDuplicateProofDuration;
  }
  is_revoked_ = is_revoked_ && id != selected_;
  if (id == selected_ || (selected_ && !may_select(sender, is_bound, is_own_lease_id))) {
    return false;
  }
  sender.is_duplicate = is_revoked_ = false;
  selected_ = id;
  return true;
}

bool RobotSelector::may_select(const Instance& candidate, bool is_bound,
                               bool is_own_lease_id) const {
  const Instance& selected = instances_.at(*selected_);
  const Duration silence = candidate.last_send_time - selected.last_send_time;
  // Only a successor can have got the lease ID from the selected instance.
  const bool is_successor =
      is_own_lease_id && candidate.first_arrival_time > selected.first_arrival_time;
  return (!is_bound && silence > kUnboundSilence) ||
         (candidate.installation == selected.installation && !candidate.is_duplicate &&
          (is_successor || silence > kInstanceSilence));
}

bool RobotSelector::is_ambiguous() const {
  return selected_ && std::ranges::any_of(instances_, [this](const auto& entry) {
           return entry.first != selected_ && entry.second.last_send_time + kInstanceSilence >=
                                                  instances_.at(*selected_).last_send_time;
         });
}

bool RobotSelector::is_replaced() const {
  return selected_ && std::ranges::any_of(instances_, [this](const auto& entry) {
           return (is_revoked_ || !entry.second.is_duplicate) &&
                  entry.second.last_send_time >
                      instances_.at(*selected_).last_send_time + kReplacementSilence;
         });
}

}  // namespace mpdgram::takeover
