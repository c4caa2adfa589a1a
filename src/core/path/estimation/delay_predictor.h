#pragma once

#include "core/path/estimation/filters.h"
#include "core/path/estimation/flight.h"

namespace mpdgram::estimation {

/// Predicts when the packets sent on one subflow arrive, on the peer's clock.
///
/// The model is a delay, which includes other senders' queueing, in series with a first-in
/// first-out link. A packet arrives one delay after it was sent, or one transmission time after its
/// predecessor, whichever is later. Each report from the peer restarts that chain at a measured
/// arrival.
class DelayPredictor {
 public:
  /// Learns from `packet`, the latest acknowledged one, and predicts the rest of `flight` again.
  void handle_arrival(const SentPacket& packet, PeerTime report_time,
                      const wire::ArrivalReport& report, Flight& flight);

  /// Returns when a packet of `size` bytes arrives if it is sent at `now`, behind `flight`.
  [[nodiscard]] PeerTime predict_arrival(TimePoint now, std::size_t size,
                                         const Flight& flight) const;

  [[nodiscard]] bool has_sample() const { return latest_arrival_ != kDistantPast; }
  /// Returns the smallest relative delay among the latest 15 to 30 ms of packets, free of jitter.
  [[nodiscard]] Duration get_current_delay() const { return current_delay_; }
  /// Returns the relative delay with empty queues.
  [[nodiscard]] Duration get_base_delay() const { return base_delay_.get_value(); }
  [[nodiscard]] Duration get_queue_delay() const { return current_delay_ - get_base_delay(); }
  [[nodiscard]] Duration get_time_per_byte() const { return time_per_byte_; }
  /// Returns the statistics of actual less predicted arrival times.
  [[nodiscard]] const DelayStatistics& get_error() const { return error_; }

 private:
  [[nodiscard]] PeerTime extend_chain(PeerTime previous_arrival, TimePoint send_time,
                                      std::size_t size) const;

  PeerTime latest_arrival_ = kDistantPast;
  Duration current_delay_{};
  Duration time_per_byte_{};
  DelayStatistics error_;
  BaseDelayFilter base_delay_;
};

}  // namespace mpdgram::estimation
