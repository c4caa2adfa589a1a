#pragma once

#include "base/mechanisms.h"
#include "core/path/congestion/competition_detector.h"
#include "core/path/congestion/jitter_allowance.h"
#include "core/path/congestion/loss_trend.h"
#include "core/path/congestion/pacer.h"
#include "core/path/congestion/recovery_prober.h"

namespace mpdgram::congestion {

/// Limits a subflow to its share of an overloaded queue. Delay and loss are two signals of that
/// queue, so both reduce one rate. docs/internals/congestion.md derives the control law.
class QueueLimit {
 public:
  enum class State : std::uint8_t {
    unlimited,
    tentative,  ///< The delay has risen in a way that mostly passes. The limit ends with the queue.
    congested,  ///< The limit rises, and falls whenever a queue stands.
    recovering,  ///< A limit has just ended. Overload that returns now is the same one.
  };

  explicit QueueLimit(Mechanisms mechanisms) : mechanisms_(mechanisms) {}

  /// See Controller for these five.
  void handle_packet_sent(const estimation::SentPacket& packet,
                          const estimation::SentPackets& packets);
  void handle_delay(const PathConditions& path, TimePoint send_time);
  void handle_shared_queue(const PathConditions& path, bool is_overloaded);
  [[nodiscard]] bool is_overloaded(TimePoint now) const;
  [[nodiscard]] SendLimit get_limit(TimePoint now, Priority priority,
                                    const estimation::SentPackets& packets) const;

  /// Takes a packet that a queue has dropped.
  void handle_overflow(const PathConditions& path, TimePoint send_time);
  /// `hidden_excess` is the excess load that `loss_ratio` does not show.
  void reduce_for_loss(const PathConditions& path, double loss_ratio,
                       const LossTrend::Conditions& conditions, double hidden_excess);
  void inherit_rate(const PathConditions& path, double rate);
  /// Removes a limit that had another cause. The packets sent before `time` start no new one.
  void remove_limit(TimePoint time);

  [[nodiscard]] State get_state(TimePoint now) const {
    return now < state_expiry_ ? state_ : State::unlimited;
  }
  [[nodiscard]] bool is_active(TimePoint now) const {
    return get_state(now) == State::tentative || get_state(now) == State::congested;
  }
  [[nodiscard]] double get_rate(TimePoint now) const {
    return is_active(now) ? rate_ * recovery_prober_.get_factor() : kUnlimited;
  }
  [[nodiscard]] TimePoint get_reduction_time() const { return reduction_.time; }
  [[nodiscard]] bool is_caused_by_loss() const { return reduction_.is_for_loss; }
  /// Returns true if the latest packets have met a queue that could explain a loss.
  [[nodiscard]] bool has_queue(const PathConditions& path) const;
  [[nodiscard]] TimePoint get_long_queue_time() const { return onset_.get_long_queue_time(); }

 private:
  struct Reduction {
    TimePoint time = kDistantPast;
    TimePoint drain_end = kDistantPast;
    double overload_rate = 0;  ///< The rate that was too high.
    double slowdown = 1;       ///< The limit grows slower, and lasts longer, by this factor.
    Duration flight_time{};    ///< The bytes in flight may be the limit times this.
    bool is_for_loss = false;
    bool follows_ineffective = false;  ///< The previous reduction did not shorten the queue.
  };
  /// How the queue has responded to the latest reduction.
  struct Response {
    Duration peak_standing_delay{};
    TimePoint queue_time = kDistantPast;  ///< When the latest packet that met a queue was sent.
    bool is_effective = false;
    int losses_until_tentative = 0;  ///< If positive, the onset may be a slow start.
  };

  void end_limit(TimePoint now);
  void detect_onset(const PathConditions& path, TimePoint send_time);
  /// Starts or ends a competition. Returns true if that has dealt with the latest delay sample.
  [[nodiscard]] bool control_competition(const PathConditions& path, TimePoint send_time,
                                         Duration interval);
  /// Ends, reduces or raises the limit by a packet that was sent after the latest reduction.
  void control_queue(const PathConditions& path, TimePoint send_time, Duration interval);
  [[nodiscard]] bool has_queue_shortened(const PathConditions& path) const;
  [[nodiscard]] bool has_overload_ended(const PathConditions& path, TimePoint send_time) const;
  void raise_rate(const PathConditions& path, TimePoint send_time, Duration interval);
  /// `excess` is as in OnsetDetector::Onset. The sender also withholds `queue_delay` of traffic.
  void reduce_rate(const PathConditions& path, State state, double excess, Duration queue_delay);
  void drain_queue(const PathConditions& path, Duration queue_delay);
  /// Lowers the limit towards the rate in use, if the senders with lower weights have not yielded.
  void reduce_headroom(const PathConditions& path);
  /// Returns true if the limit delays batches, and is below `max_ratio` times the weighted rate.
  [[nodiscard]] bool is_limit_in_use(const PathConditions& path, double max_ratio) const;
  /// Returns true if a buffer would drop any excess.
  [[nodiscard]] bool is_buffer_short() const {
    return reduction_.is_for_loss || reduction_.slowdown > 1;
  }

  Mechanisms mechanisms_;
  State state_ = State::unlimited;
  TimePoint state_expiry_ = kDistantPast;
  Reduction reduction_;
  Response response_;
  double rate_ = 0;  ///< In bytes per second, without the factor of `recovery_prober_`.
  double queued_link_rate_ = kUnlimited;  ///< The link rate when a queue last stood under a limit.
  Duration target_delay_ = kTargetDelay;  ///< Less in a short buffer.
  /// Counts the reductions that shortened the queue, less twice those that did not.
  int confidence_ = 0;
  /// The latest sample's send time, and the connection's weight then.
  TimePoint sample_time_ = kDistantPast;
  double weight_ = 1;
  /// When `low` last took credit, and the bytes in flight after that.
  TimePoint low_priority_time_ = kDistantPast;
  double low_priority_flight_ = 0;
  TimePoint spacing_end_ = kDistantPast;  ///< See SendLimit::spacing_wait.
  Pacer pacer_;
  RecoveryProber recovery_prober_;
  OnsetDetector onset_;
  JitterAllowance jitter_allowance_;
  CompetitionDetector competition_;
};

}  // namespace mpdgram::congestion
