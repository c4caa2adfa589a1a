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

void MoveCoordinator::handle_holder_request(TimePoint now, const LeaseRequest& request) {
  contact_time_ = request.state.is_searching ? contact_time_ : now;
}

void MoveCoordinator::set_preemption_pending(TimePoint now, bool is_pending) {
  preemption_end_time_ = is_pending ? now + kPreemptionTimeout : TimePoint::min();
}

void MoveCoordinator::update_state(TimePoint now, bool is_held, bool has_grant) {
  held_time_ = is_held ? now : held_time_;
  OperatorContact contact = OperatorContact::none;
  if (has_grant && now < held_time_ + kOperatorSearchTimeout) {
    contact = now < contact_time_ + kContactTimeout ? OperatorContact::established
                                                    : OperatorContact::lost;
  }
  if (std::exchange(contact_, contact) != contact) {
    robot_.set_operator_contact(contact);
  }
  update_permission(now);
}

void MoveCoordinator::record_batch(TimePoint now, Batch batch, const SendOptions& options,
                                   SendRate operator_rate) {
  Duration& min_lifetime = min_lifetimes_.try_emplace(options.channel, kMaxLifetime).first->second;
  min_lifetime = std::min(min_lifetime, options.lifetime);
  if (is_long_batch(batch) && options.lifetime > min_lifetime) {
    double bit_count = 0;
    for (const Payload payload : batch) {
      bit_count += 8.0 * static_cast<double>(payload.size());
    }
    const auto rate = std::max<double>(static_cast<double>(operator_rate.bits_per_second), 1);
    long_batch_end_time_ = std::max(
        long_batch_end_time_, now + std::min(from_seconds(bit_count / rate), options.lifetime));
  }
  update_permission(now);
}

void MoveCoordinator::update_permission(TimePoint now) {
  const bool is_permitted = now >= std::max(preemption_end_time_, long_batch_end_time_);
  if (std::exchange(is_move_permitted_, is_permitted) != is_permitted) {
    robot_.set_move_permitted(is_permitted);
  }
}

}  // namespace mpdgram::takeover
