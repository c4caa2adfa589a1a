#include "core/endpoint/phase_announcer.h"

namespace mpdgram::endpoint {
namespace {

constexpr int kCopyCount = 3;
constexpr Duration kCopyInterval = std::chrono::milliseconds{2};

}  // namespace

void PhaseAnnouncer::announce_phase(TimePoint now, wire::Phase phase,
                                    const wire::DownlinkHold& hold,
                                    const ChannelSet& unsettled_channels) {
  if (phase < notice_.phase || (phase == notice_.phase && hold == notice_.hold &&
                                unsettled_channels == notice_.unsettled_channels)) {
    return;
  }
  const connection::Transfer& transfer = connection_.get_transfer();
  notice_ = {phase,
             transfer.get_next_send_sequence(),
             transfer.get_slots_in_flight(),
             hold,
             wire::MoveTiming::to_mask(unsettled_channels),
             unsettled_channels};
  const bool is_part_of_move = phase != wire::Phase::active || hold != wire::DownlinkHold{};
  remaining_copy_count_ = is_part_of_move ? kCopyCount : 1;
  send_time_ = now;
  handle_timeout(now);
}

void PhaseAnnouncer::handle_timeout(TimePoint now) {
  if (now < send_time_) {
    return;
  }
  send_time_ = --remaining_copy_count_ > 0 ? now + kCopyInterval : kNever;
  connection_.send_message(now, notice_);
  if (notice_.phase == wire::Phase::leaving || notice_.phase >= wire::Phase::relaying) {
    // Each probe follows the last datagram on its path. See Transfer::limit_wait.
    connection_.get_transfer().request_probes(now);
  }
}

}  // namespace mpdgram::endpoint
