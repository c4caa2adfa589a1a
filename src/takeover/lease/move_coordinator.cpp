#include "takeover/lease/move_coordinator.h"

#include "base/duration_math.h"

namespace mpdgram::takeover {
namespace {

/// Three and five consecutive requests.
constexpr Duration kContactTimeout = std::chrono::milliseconds{300};
constexpr Duration kPreemptionTimeout = std::chrono::milliseconds{500};
/// A robot looks for its operator at other gateways for this long after the lease has expired.
constexpr Duration kOperatorSearchTimeout = std::chrono::seconds{10};

}  // namespace

void MoveCoordinator::handle_request(TimePoint now, const LeaseRequest& request) {
  const bool is_holder = lease_.is_held_by(now, request);
  contact_time_ = is_holder && !request.state.is_searching ? now : contact_time_;
  if (request.is_supervisor && (is_holder || !lease_.is_held_by_supervisor(now))) {
    const bool is_pending =
        is_holder ? request.action == LeaseAction::acquire : request.action != LeaseAction::release;
    preemption_end_time_ = is_pending ? now + kPreemptionTimeout : TimePoint::min();
  }
  update_state(now);
}

void MoveCoordinator::update_state(TimePoint now) {
  held_time_ = lease_.is_held(now) ? now : held_time_;
  // The holder's requests may have been missing because of the robot's own links or process.
  contact_time_ = std::max(contact_time_, lease_.get_reconnect_time());
  OperatorContact contact = OperatorContact::none;
  if (lease_.is_renewable() && now < held_time_ + kOperatorSearchTimeout) {
    contact = now < contact_time_ + kContactTimeout ? OperatorContact::established
                                                    : OperatorContact::lost;
  }
  if (std::exchange(contact_, contact) != contact) {
    robot_.set_operator_contact(contact);
  }
  const bool is_permitted = now >= std::max(preemption_end_time_, long_batch_end_time_);
  if (std::exchange(is_move_permitted_, is_permitted) != is_permitted) {
    robot_.set_move_permitted(is_permitted);
  }
}

void MoveCoordinator::record_batch(TimePoint now, const BatchBuffer& batch,
                                   const SendOptions& options, SendRate operator_rate) {
  Duration& min_lifetime = min_lifetimes_.try_emplace(options.channel, kMaxLifetime).first->second;
  min_lifetime = std::min(min_lifetime, options.lifetime);
  if (is_long_batch(batch.get_payloads()) && options.lifetime > min_lifetime) {
    const double bit_count = 8.0 * static_cast<double>(batch.count_bytes());
    const auto rate = std::max<double>(static_cast<double>(operator_rate.bits_per_second), 1);
    long_batch_end_time_ = std::max(
        long_batch_end_time_, now + std::min(from_seconds(bit_count / rate), options.lifetime));
  }
  update_state(now);
}

}  // namespace mpdgram::takeover
