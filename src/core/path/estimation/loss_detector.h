#pragma once

#include <cstddef>

#include "core/path/estimation/filters.h"

namespace mpdgram::estimation {

/// Decides whether a path loses more than about 1% of its packets, with a CUSUM test: a score rises
/// with each loss and falls a little with each acknowledged packet.
class LossDetector {
 public:
  /// Counts the packets that one feedback packet resolved.
  void handle_feedback(TimePoint now, std::size_t acknowledged_count, std::size_t lost_count);
  /// Counts packets that a stall or an outage made late or dropped.
  void handle_outage(TimePoint now, std::size_t missed_count);

  /// Returns a small risk that grows with recent outages, enough to prefer a steadier path.
  [[nodiscard]] double get_outage_risk(TimePoint now) const;

  [[nodiscard]] bool is_lossy() const { return is_lossy_; }
  /// Returns the recent loss ratio; for a lossy path, the ratio since its losses began.
  [[nodiscard]] double get_loss_ratio() const {
    return (is_lossy_ ? excursion_ : recent_).get_ratio();
  }

 private:
  /// Counts with exponential forgetting.
  struct Counts {
    double packets = 0;
    double losses = 0;
    void add_counts(double packet_count, double loss_count);
    [[nodiscard]] double get_ratio() const;
  };

  double score_ = 0;
  bool is_lossy_ = false;
  bool is_confirmed_ = false;
  RateMeter outage_miss_rate_{20s};
  Counts recent_;
  Counts excursion_;  ///< Since `score_` left zero.
};

}  // namespace mpdgram::estimation
