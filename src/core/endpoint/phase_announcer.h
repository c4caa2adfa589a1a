#pragma once

#include "core/connection/connection.h"

namespace mpdgram::endpoint {

/// Sends the phase notices of one direction. In a planned move, held datagrams cannot wait for a
/// retransmission, so each notice is also repeated at once.
class PhaseAnnouncer {
 public:
  /// `connection` must outlive the announcer.
  explicit PhaseAnnouncer(connection::Connection& connection) : connection_(connection) {}

  /// Does nothing if the peer was already told of these values, or of a later phase.
  void announce_phase(TimePoint now, wire::Phase phase, const wire::DownlinkHold& hold = {},
                      const ChannelSet& unsettled_channels = {});
  void handle_timeout(TimePoint now);

  [[nodiscard]] wire::Phase get_phase() const { return notice_.phase; }
  [[nodiscard]] TimePoint get_next_timeout() const { return send_time_; }

 private:
  connection::Connection& connection_;
  wire::PhaseNotice notice_;
  TimePoint send_time_ = kNever;
  int remaining_copy_count_ = 0;
};

}  // namespace mpdgram::endpoint
