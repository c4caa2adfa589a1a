#pragma once

#include <map>

#include "daemon/channels/udp_egress.h"
#include "daemon/ports/port_token.h"

namespace mpdgram::daemon {

/// Reports every refused datagram of one channel on standard error and, with a header, to the
/// application. The first refusal is reported at once, and those that follow it closely as a sum.
class RefusalReporter {
 public:
  RefusalReporter(ChannelContext& context, ChannelId channel, UdpEgress& egress)
      : context_(context), channel_(channel), egress_(egress) {}

  /// `reason` must have static storage.
  void add_refusals(TimePoint now, std::string_view peer_name, std::string_view reason,
                    std::uint64_t count);
  /// Returns the SendOptions::token for the channel's next batch of `count` datagrams.
  [[nodiscard]] SendToken allocate_tokens(std::size_t count) {
    return encode_token({PortKind::udp, channel_, std::exchange(next_index_, next_index_ + count)});
  }
  /// `report` is a refusal, and may concern other channels.
  void handle_report(TimePoint now, const OutcomeReport& report, std::string_view peer_name);
  /// Writes the sums that are due.
  void write_reports(TimePoint now);

 private:
  /// By peer name and reason, since an operator's channel may have another peer when a sum is due.
  using Counts = std::map<std::pair<std::string, std::string_view>, std::uint64_t>;

  struct PendingReport {
    Counts counts;
    TimePoint due_time = kDistantPast;

    [[nodiscard]] Counts take_counts(TimePoint now, Duration interval);
  };

  ChannelContext& context_;
  ChannelId channel_;
  UdpEgress& egress_;
  std::uint64_t next_index_ = 0;
  std::map<std::string_view, std::uint64_t> total_counts_;  ///< Of the notices, by reason.
  PendingReport notice_;
  PendingReport message_;
};

}  // namespace mpdgram::daemon
