#pragma once

#include <map>

#include "daemon/channels/udp_egress.h"

namespace mpdgram::daemon {

/// Reports every refused datagram of one channel on standard error and, with a header, to the
/// application. The first refusal is reported at once, and those that follow it closely as a sum.
class RefusalReporter {
 public:
  RefusalReporter(ChannelContext& context, ChannelId channel, UdpEgress& egress)
      : context_(context), channel_(channel), egress_(egress) {}

  /// `reason` must have static storage.
  void add_refusals(TimePoint now, std::string_view reason, std::uint64_t count);
  /// Notes a batch that the endpoint has accepted, and may still refuse in an OutcomeReport.
  void add_accepted_batch(TimePoint now, SendId first_send_id, std::size_t count);
  /// `report` is a refusal, and may concern other channels.
  void handle_report(TimePoint now, const OutcomeReport& report);
  /// Writes the sums that are due.
  void write_reports(TimePoint now);

 private:
  struct AcceptedBatch {
    SendId first_send_id = 0;
    std::size_t count = 0;
    TimePoint time;
  };
  struct PendingReport {
    std::map<std::string_view, std::uint64_t> counts;  ///< By reason.
    TimePoint due_time = kDistantPast;

    [[nodiscard]] std::map<std::string_view, std::uint64_t> take_counts(TimePoint now,
                                                                        Duration interval);
  };

  ChannelContext& context_;
  ChannelId channel_;
  UdpEgress& egress_;
  RingQueue<AcceptedBatch> accepted_;
  PendingReport notice_;
  PendingReport message_;
};

}  // namespace mpdgram::daemon
