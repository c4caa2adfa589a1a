#pragma once

#include "api/internal_endpoint.h"
#include "takeover/lease/lease.h"
#include "takeover/stream/stream_sender.h"

namespace mpdgram::takeover {

/// Tells a robot's endpoint what its choice of a gateway, and of the moment for a planned move,
/// must know of the lease's holder.
class MoveCoordinator {
 public:
  /// Both arguments must outlive this object.
  MoveCoordinator(api::InternalRobot& robot, const Lease& lease) : robot_(robot), lease_(lease) {}

  /// A gateway keeps its downlink open only for the holder's commands, and a supervisor's begin
  /// before its lease. So a move waits from a supervisor's first query until its first renewal.
  void handle_request(TimePoint now, const LeaseRequest& request);
  /// Takes each accepted batch for the holder. A datagram with a shorter lifetime could not wait at
  /// the operator for a long batch of its channel, so a move waits while that crosses its leg.
  void record_batch(TimePoint now, const BatchBuffer& batch, const SendOptions& options,
                    SendRate operator_rate);
  /// Call it on every tick.
  void update_state(TimePoint now);

 private:
  api::InternalRobot& robot_;
  const Lease& lease_;
  std::map<ChannelId, Duration> min_lifetimes_;
  TimePoint long_batch_end_time_ = TimePoint::min();
  bool is_move_permitted_ = true;
  OperatorContact contact_ = OperatorContact::unsupported;
  TimePoint preemption_end_time_ = TimePoint::min();
  TimePoint contact_time_ = TimePoint::min();  ///< When the holder last had contact.
  TimePoint held_time_ = TimePoint::min();     ///< When the lease was last held.
};

}  // namespace mpdgram::takeover
