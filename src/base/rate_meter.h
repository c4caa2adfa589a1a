#pragma once

#include <algorithm>

#include "base/duration_math.h"

namespace mpdgram {

/// The rate of a quantity per second, with exponential forgetting over `time_constant`.
class RateMeter {
 public:
  explicit RateMeter(Duration time_constant) : time_constant_(to_seconds(time_constant)) {}

  void add_amount(TimePoint now, double amount) {
    rate_ = get_rate(now) + amount / time_constant_;
    update_time_ = std::max(update_time_, now);
  }

  void set_rate(TimePoint now, double rate) {
    rate_ = rate;
    update_time_ = now;
  }

  [[nodiscard]] double get_rate(TimePoint now) const {
    // The first terms of the exponential series are enough, and much cheaper.
    const double age = std::max(to_seconds(now - update_time_), 0.0) / time_constant_;
    return rate_ / (1 + age + 0.5 * age * age);
  }

 private:
  double time_constant_;
  double rate_ = 0;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace mpdgram
