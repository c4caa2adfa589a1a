#pragma once

#include <memory>

#include "core/path/candidate.h"
#include "core/path/congestion/controller.h"
#include "core/path/estimation/arrival_meter.h"
#include "core/path/estimation/black_hole_detector.h"
#include "core/path/estimation/delay_predictor.h"
#include "core/path/estimation/loss_detector.h"
#include "core/path/peer_clock.h"
#include "mpdgram/statistics.h"

namespace mpdgram::transfer {

/// What one feedback packet, on any subflow, says about one subflow.
struct PathReport {
  PeerTime time;
  PacketNumber greatest_received = 0;
  wire::AckVector ack_vector;
  wire::ArrivalReport arrival;
};

/// The sending direction of one subflow: its packets in flight, estimates and congestion window.
class PathSender {
 public:
  /// `reverse` measures the other direction of the subflow, and must outlive this object.
  PathSender(const estimation::ArrivalMeter& reverse, CongestionKind congestion,
             Duration handshake_rtt);

  /// The peer acknowledges `packet` at most `feedback_interval` after its arrival.
  void handle_packet_sent(estimation::SentPacket packet, Duration feedback_interval);
  /// `weight` and `traffic_share` are passed on to the congestion controller.
  void handle_report(TimePoint now, const PathReport& report, double weight, double traffic_share);

  /// Sets the estimates and the window of `candidate`, for a packet of `size` bytes.
  void fill_candidate(TimePoint now, PeerTime peer_now, std::size_t size, Priority priority,
                      scheduler::Candidate& candidate) const;
  void fill_statistics(PathStatistics& statistics) const;

  /// Returns when an acknowledgement is clearly overdue, or kNever if none is awaited.
  [[nodiscard]] TimePoint get_acknowledgement_deadline() const;
  /// Returns true if the subflow is believed to work in both directions.
  [[nodiscard]] bool is_responsive(TimePoint now) const {
    return now <= get_acknowledgement_deadline();
  }
  [[nodiscard]] bool has_failed(TimePoint now) const;
  [[nodiscard]] TimePoint get_latest_send_time() const { return latest_send_time_; }
  [[nodiscard]] Duration get_smoothed_rtt() const { return smoothed_rtt_; }
  /// Returns the recent rate of Data packets, and the rate that the path allows, in bytes/s.
  [[nodiscard]] double get_send_rate(TimePoint now) const { return send_rate_.get_rate(now); }
  [[nodiscard]] double get_sustainable_rate() const;
  [[nodiscard]] bool poll_mtu_black_hole() { return black_hole_detector_.poll_detection(); }
  [[nodiscard]] congestion::Controller& get_controller() { return *controller_; }
  [[nodiscard]] estimation::QueueSignature& get_queue_signature() { return queue_signature_; }

 private:
  void count_fate(const estimation::SentPacket& packet, estimation::PacketFate fate,
                  congestion::Feedback& feedback);
  void update_round_trip_times(TimePoint now, TimePoint send_time);
  /// Returns by how much the oldest outstanding packet is overdue at the peer.
  [[nodiscard]] Duration get_packet_overdue_time(TimePoint now) const;
  [[nodiscard]] Duration get_heartbeat_overdue_time(TimePoint now) const;

  const estimation::ArrivalMeter& reverse_;
  std::unique_ptr<congestion::Controller> controller_;
  estimation::Flight flight_;
  estimation::DelayPredictor predictor_;
  estimation::LossDetector loss_detector_;
  estimation::BlackHoleDetector black_hole_detector_;
  estimation::RateMeter send_rate_{500ms};

  TimePoint latest_send_time_ = kDistantPast;
  /// When the slowest link will have transmitted all packets sent so far, if it carries no others.
  TimePoint link_idle_time_ = kDistantPast;
  TimePoint latest_acknowledged_send_time_ = kDistantPast;
  TimePoint unacknowledged_since_ = kNever;
  PeerTime latest_report_time_ = kDistantPast;
  Duration feedback_interval_{};
  Duration smoothed_rtt_;
  Duration min_rtt_;
  /// From sending to acknowledgement on whichever subflow is first, less the forward queue delay.
  Duration base_feedback_delay_;
  std::uint64_t datagram_count_ = 0;
  std::uint64_t acknowledged_count_ = 0;
  std::uint64_t lost_count_ = 0;
  estimation::QueueSignature queue_signature_;
};

}  // namespace mpdgram::transfer
