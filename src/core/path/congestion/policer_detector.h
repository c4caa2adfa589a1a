#pragma once

#include <optional>

#include "base/ring_queue.h"
#include "core/path/estimation/filters.h"

namespace mpdgram::congestion {

/// Recognizes the losses of a token bucket, and measures it.
///
/// The bucket is empty at each loss. So the bytes delivered until each loss lie on a line, whose
/// slope is its rate, and the packets after a loss cannot exceed that rate. If it has been full in
/// between, each loss instead ends a burst of its depth.
class PolicerDetector {
 public:
  struct Bucket {
    double rate = 0;   ///< In bytes per second.
    double depth = 0;  ///< The most bytes that the path has recently delivered at once.
    bool is_rate_lower_bound = false;
    bool is_confirmed = false;  ///< The rate is that of the previous bucket.
  };

  /// Both take packets in sending order. A lost feedback packet has the `size` 0. `send_rate` is
  /// the subflow's, and `known_rate` is that of the previous bucket, or 0. Both are in bytes per
  /// second.
  void add_loss(TimePoint send_time, double size);
  [[nodiscard]] std::optional<Bucket> add_delivery(TimePoint send_time, double size,
                                                   double send_rate, double known_rate);
  void clear_losses() { runs_ = {}; }

 private:
  /// Consecutive losses.
  struct Run {
    TimePoint start, end;
    int length = 0;
    double size = 0;         ///< Of its largest packet.
    double bytes = 0;        ///< `delivered_bytes_` at the run.
    double refill_rate = 0;  ///< The highest mean rate of the deliveries just after it.
    bool ends_burst = false;
  };

  [[nodiscard]] std::optional<Bucket> fit_bucket(int min_evidence) const;

  RingQueue<Run> runs_;
  bool is_in_run_ = false;
  double delivered_bytes_ = 0;
  /// The delivered bytes that exceed twice the send rate, as of `delivery_time_`.
  double burst_size_ = 0;
  TimePoint delivery_time_ = kDistantPast;
  estimation::WindowedMaximum<double, 2> max_burst_size_{10s};
};

}  // namespace mpdgram::congestion
