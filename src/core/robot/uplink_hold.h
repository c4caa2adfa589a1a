#pragma once

#include "core/endpoint/session_table.h"

namespace mpdgram::robot {

/// Decides until when a channel's new datagrams could overtake those of the connections that
/// planned moves have left.
///
/// Only two things end the wait for such a connection: its gateway reports that no application can
/// still read the channel's datagrams, or those expire. The fate of any connection does not,
/// because a gateway that seems to have failed may only have stalled.
class UplinkHold {
 public:
  explicit UplinkHold(endpoint::SessionTable& sessions) : sessions_(sessions) {}

  /// Notes a batch that the current session has accepted.
  void record_batch(TimePoint now, const SendOptions& options);
  /// Starts to wait for `session`, whose report is expected at `report_time`.
  void add_predecessor(TimePoint now, const endpoint::Session& session, TimePoint report_time);
  /// Call it after every input to a session.
  void update_state(TimePoint now);
  void clear() { predecessors_.clear(); }

  [[nodiscard]] bool is_active() const { return !predecessors_.empty(); }
  /// Returns from when `channel` needs no report.
  [[nodiscard]] TimePoint get_release_time(ChannelId channel) const;
  /// Returns that time, or the earlier one at which the reports are expected.
  [[nodiscard]] TimePoint predict_release_time(TimePoint now, ChannelId channel) const;
  /// Returns true if the hold is active, but never applies to `channel` again.
  [[nodiscard]] bool is_exempt(ChannelId channel) const {
    return is_active() && get_release_time(channel) == kDistantPast;
  }
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  using ChannelDeadlines = std::array<TimePoint, ChannelSet{}.size()>;

  struct Predecessor {
    [[nodiscard]] TimePoint get_release_time(ChannelId channel) const;

    ConnectionId id{};
    TimePoint end_time;     ///< When all of its datagrams have expired.
    TimePoint flush_time;   ///< Until then a channel also waits for the other channels.
    TimePoint report_time;  ///< When the gateway's report is expected.
    ChannelSet exempt_channels;
    ChannelDeadlines deadlines{};
  };

  endpoint::SessionTable& sessions_;
  std::vector<Predecessor> predecessors_;
  ChannelDeadlines deadlines_{};  ///< The latest deadline on each channel.
};

}  // namespace mpdgram::robot
