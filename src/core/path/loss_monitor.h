#pragma once

#include <vector>

#include "core/path/estimation/sent_packets.h"
#include "core/path/path_liveness.h"

namespace mpdgram::transfer {

/// Finds the datagrams that one subflow has probably lost or delivered late, for LossHint events.
/// It decides sooner than the congestion controller, and also without a later acknowledgement. A
/// packet is suspected if it
///
///  - arrived after its deadline,
///  - was overtaken on a subflow that does not reorder,
///  - was clearly overdue at the peer when a report was sent, or
///  - is unacknowledged long after its round trip, while no feedback arrives on any subflow.
class LossMonitor {
 public:
  /// The arguments must outlive this object.
  LossMonitor(estimation::SentPackets& packets, const estimation::DelayPredictor& predictor,
              const PathLiveness& liveness)
      : packets_(packets), predictor_(predictor), liveness_(liveness) {}

  void handle_data_sent(TimePoint now) { oldest_send_time_ = std::min(oldest_send_time_, now); }
  void handle_arrival(const estimation::SentPacket& packet, estimation::PeerTime arrival_time);
  void handle_loss(const estimation::SentPacket& packet);
  /// Examines the packets that remain after the report that the peer sent at `report_time`.
  void handle_report(TimePoint now, estimation::PeerTime report_time);
  void handle_timeout(TimePoint now);
  /// Suspects every unacknowledged packet, because no further report will cover it.
  void handle_path_closed();

  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Passes the sequence number of each packet suspected since the previous call to `handle`.
  template <typename Handler>
  void take_suspects(Handler handle) {
    std::ranges::for_each(suspects_, handle);
    suspects_.clear();
  }

 private:
  /// Suspects the unacknowledged Data packets that satisfy `predicate`.
  template <typename Predicate>
  void suspect_packets(Predicate predicate);
  [[nodiscard]] Duration get_packet_timeout() const;

  estimation::SentPackets& packets_;
  const estimation::DelayPredictor& predictor_;
  const PathLiveness& liveness_;
  /// Of the Data packets that are neither acknowledged nor suspected.
  TimePoint oldest_send_time_ = kNever;
  TimePoint feedback_time_ = kDistantPast;
  std::vector<SequenceNumber> suspects_;
};

}  // namespace mpdgram::transfer
