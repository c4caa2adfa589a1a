#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/path/estimation/sent_packets.h"
#include "core/path/path_liveness.h"

namespace mpdgram::path {

/// A report that is expected from the peer. Its times are estimates on the local clock.
struct AwaitedReport {
  /// When the peer has all packets that ask for it. From then on, a report on another subflow
  /// replaces it. kNever for the answer to a probe, which nothing replaces.
  TimePoint request_time = kDistantPast;
  TimePoint departure_time = kNever;
  TimePoint overdue_time = kNever;
};

/// Finds the datagrams that one subflow has probably lost or delivered late, for LossHint events.
/// It decides sooner than the congestion controller, and also without a later acknowledgement. A
/// packet is suspected if it
///
///  - arrived after its deadline,
///  - was overtaken on a subflow that does not reorder,
///  - was clearly overdue at the peer when a report was sent, or
///  - is unacknowledged long after its round trip, while two reports in a row are overdue.
class LossMonitor {
 public:
  /// The arguments must outlive this object.
  LossMonitor(estimation::SentPackets& packets, const estimation::DelayPredictor& predictor,
              const PathLiveness& liveness)
      : packets_(packets), predictor_(predictor), liveness_(liveness) {}

  void handle_packet_sent(const estimation::SentPacket& packet);
  void handle_arrival(const estimation::SentPacket& packet, estimation::PeerTime arrival_time);
  void handle_loss(const estimation::SentPacket& packet);
  /// Examines the packets that remain after `report`.
  void handle_report(const estimation::PathReport& report);
  /// Exempts the packets that `report` acknowledges, which the newer feedback may have omitted.
  void handle_overtaken_report(const estimation::PathReport& report);
  /// `silence_time` is when two reports are overdue, on any subflows.
  void handle_timeout(TimePoint now, TimePoint silence_time);
  /// Suspects every unacknowledged packet, because no further report will cover it.
  void handle_path_closed();

  /// Returns the first two reports that the outstanding packets ask for.
  [[nodiscard]] std::span<const AwaitedReport> get_awaited_reports() const {
    return awaited_reports_;
  }
  [[nodiscard]] TimePoint get_next_timeout(TimePoint silence_time) const;
  /// Passes the SendId of each packet suspected since the previous call to `handle`.
  template <typename Handler>
  void take_suspects(Handler handle) {
    std::ranges::for_each(suspects_, handle);
    suspects_.clear();
  }

 private:
  void await_report(const estimation::SentPacket& packet);
  /// Suspects the unacknowledged Data packets that satisfy `predicate`.
  template <typename Predicate>
  void suspect_packets(Predicate predicate);
  [[nodiscard]] Duration get_packet_timeout() const;

  estimation::SentPackets& packets_;
  const estimation::DelayPredictor& predictor_;
  const PathLiveness& liveness_;
  /// Of the Data packets that are neither acknowledged nor suspected.
  TimePoint oldest_send_time_ = kNever;
  std::array<AwaitedReport, 2> awaited_reports_;
  std::vector<SendId> suspects_;
};

}  // namespace mpdgram::path
