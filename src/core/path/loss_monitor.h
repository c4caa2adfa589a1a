#pragma once

#include <vector>

#include "core/path/estimation/sent_packets.h"
#include "core/path/path_liveness.h"

namespace mpdgram::path {

/// Finds the datagrams that one subflow has probably lost or delivered late, for LossHint events.
/// It decides sooner than the congestion controller, and also without a later acknowledgement. A
/// packet is suspected if it
///
///  - arrived after its deadline,
///  - was overtaken on a subflow that does not reorder,
///  - is missing from a report that was sent a grace period after its arrival timeout, or
///  - is unacknowledged long after its timeout, while the peer is silent.
class LossMonitor {
 public:
  /// The arguments must outlive this object.
  LossMonitor(estimation::SentPackets& packets, const PathLiveness& liveness)
      : packets_(packets), liveness_(liveness) {}

  void handle_packet_sent(const estimation::SentPacket& packet);
  void handle_arrival(const estimation::SentPacket& packet, estimation::PeerTime arrival_time);
  void handle_loss(const estimation::SentPacket& packet);
  /// Examines the packets that remain after `report`.
  void handle_report(const estimation::PathReport& report);
  /// Exempts the packets that `report` acknowledges, which the newer feedback may have omitted.
  void handle_overtaken_report(const estimation::PathReport& report);
  /// `silence_time` is when two reports have timed out, on any subflows.
  void handle_timeout(TimePoint now, TimePoint silence_time);
  /// Suspects every unacknowledged packet, because no further report will cover it.
  void handle_path_closed();

  [[nodiscard]] TimePoint get_next_timeout(TimePoint silence_time) const {
    return std::max(earliest_timeout_, silence_time);
  }
  /// Passes the SendId of each packet suspected since the previous call to `handle`.
  template <typename Handler>
  void take_suspects(Handler handle) {
    std::ranges::for_each(suspects_, handle);
    suspects_.clear();
  }

 private:
  /// Suspects the unacknowledged Data packets that satisfy `predicate`.
  template <typename Predicate>
  void suspect_packets(Predicate predicate);

  estimation::SentPackets& packets_;
  const PathLiveness& liveness_;
  /// Of the Data packets that are neither acknowledged nor suspected.
  TimePoint earliest_timeout_ = kNever;
  std::vector<SendId> suspects_;
};

}  // namespace mpdgram::path
