#include "core/robot/uplink_hold.h"

namespace mpdgram::robot {

void UplinkHold::record_batch(TimePoint now, const SendOptions& options) {
  TimePoint& deadline = deadlines_[options.channel];
  deadline = std::max(deadline, options.capture_time.value_or(now) + options.lifetime);
}

void UplinkHold::add_predecessor(TimePoint now, const endpoint::Session& session,
                                 TimePoint report_time) {
  const connection::Connection& connection = session.get_connection();
  const Duration flush_time = connection.get_transfer().estimate_flush_time(now, 0);
  predecessors_.push_back(
      {.id = session.get_id(),
       .end_time = session.get_latest_send_deadline(),
       .flush_time = now + std::min(flush_time, connection.get_rtt_range().max),
       .report_time = report_time,
       .exempt_channels = wire::MoveTiming::to_channels(
           connection.get_departure_permission().value_or(wire::MoveTiming{}).relay_only_mask),
       .deadlines = deadlines_});
}

void UplinkHold::update_state(TimePoint now) {
  bool has_released_channel = false;
  for (auto predecessor = predecessors_.begin(); predecessor != predecessors_.end();) {
    bool has_ended = now >= predecessor->end_time;
    if (const endpoint::Session* session = sessions_.find_session(predecessor->id);
        session != nullptr && session->is_flushed()) {
      const wire::PhaseNotice& notice = session->get_connection().get_peer_phase();
      const ChannelSet unsettled = notice.unsettled_channels.any()
                                       ? notice.unsettled_channels
                                       : wire::MoveTiming::to_channels(notice.unsettled_mask);
      has_ended |= unsettled.none();
      has_released_channel |= !(predecessor->exempt_channels | unsettled).all();
      predecessor->exempt_channels |= ~unsettled;
    }
    has_released_channel |= has_ended;
    predecessor = has_ended ? predecessors_.erase(predecessor) : std::next(predecessor);
  }
  if (has_released_channel) {
    sessions_.modify_sessions(now, [](endpoint::Session& session) { session.emit_due_writable(); });
  }
}

TimePoint UplinkHold::get_release_time(ChannelId channel) const {
  TimePoint time = kDistantPast;
  for (const Predecessor& predecessor : predecessors_) {
    time = std::max(time, predecessor.get_release_time(channel));
  }
  return time;
}

TimePoint UplinkHold::predict_release_time(TimePoint now, ChannelId channel) const {
  TimePoint time = now;
  for (const Predecessor& predecessor : predecessors_) {
    time =
        std::max(time, std::min(predecessor.get_release_time(channel),
                                now < predecessor.report_time ? predecessor.report_time : kNever));
  }
  return time;
}

TimePoint UplinkHold::get_next_timeout() const {
  TimePoint time = kNever;
  for (const Predecessor& predecessor : predecessors_) {
    time = std::min(time, predecessor.end_time);
  }
  return time;
}

TimePoint UplinkHold::Predecessor::get_release_time(ChannelId channel) const {
  return exempt_channels[channel] ? kDistantPast
                                  : std::min(std::max(deadlines[channel], flush_time), end_time);
}

}  // namespace mpdgram::robot
