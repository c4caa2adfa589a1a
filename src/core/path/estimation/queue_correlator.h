#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include <boost/intrusive/list.hpp>

#include "base/duration_math.h"

namespace mpdgram::estimation {

/// How one direction of a subflow's queue delay changed over the last few seconds. Subflows that
/// cross one queue see the same changes, whatever their base delays and clocks.
class QueueSignature : public boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  QueueSignature() = default;
  QueueSignature(const QueueSignature&) = delete;
  QueueSignature& operator=(const QueueSignature&) = delete;
  ~QueueSignature() { set_overloaded(false); }

  /// `own_busy_time` is how long the subflow's own link worked for the packets since the last call.
  void add_sample(TimePoint time, Duration queue_delay, Duration own_busy_time);

  /// Returns the lowest queue delay of the latest interval, unless that is long ago.
  [[nodiscard]] std::optional<Duration> find_queue_delay(TimePoint now) const;
  /// Returns true if the subflow waits in a queue that its own traffic does not explain.
  [[nodiscard]] bool has_cross_traffic(TimePoint now) const;
  [[nodiscard]] bool is_correlated(const QueueSignature& other) const;

  /// Whether the subflow's sender limits it because of persistent overload.
  void set_overloaded(bool is_overloaded) {
    if (std::exchange(is_overloaded_, is_overloaded) != is_overloaded && is_linked()) {
      *overloaded_count_ += is_overloaded ? 1 : -1;
    }
  }
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }

 private:
  friend class QueueCorrelator;
  static constexpr std::size_t kIntervalCount = 32;

  void finish_interval();

  std::int64_t interval_number_ = 0;
  /// The minimum of an interval excludes jitter and short stalls.
  Duration min_delay_{};
  Duration busy_time_{};
  int sample_count_ = 0;
  bool is_overloaded_ = false;
  TimePoint sharing_expiry_ = kDistantPast;  ///< See QueueCorrelator::check_sharing.
  int* overloaded_count_ = nullptr;          ///< Of the correlator that lists this signature.
  Duration previous_delay_{};
  Duration mean_delay_{};
  double utilization_ = 0;
  std::array<std::int8_t, kIntervalCount> changes_{};  ///< Latest first.
};

/// Finds the subflows of one endpoint that share a congested queue in one direction.
class QueueCorrelator {
 public:
  struct Partners {
    int count = 0;
    int overloaded_count = 0;
  };

  /// `signature` removes itself when it is destroyed.
  void add_signature(QueueSignature& signature) {
    signatures_.push_back(signature);
    signature.overloaded_count_ = &overloaded_count_;
    overloaded_count_ += signature.is_overloaded() ? 1 : 0;
  }
  /// Counts the other subflows that share the queue of `signature`, until `max_count` of them are
  /// overloaded.
  [[nodiscard]] Partners count_partners(TimePoint now, const QueueSignature& signature,
                                        int max_count) const;
  /// Returns true if `signature` shares its queue with another subflow. Only changes of the delay
  /// prove that, and a standing queue has few, so the result holds while the queue persists.
  [[nodiscard]] bool check_sharing(TimePoint now, QueueSignature& signature) const;

 private:
  boost::intrusive::list<QueueSignature, boost::intrusive::constant_time_size<false>> signatures_;
  int overloaded_count_ = 0;
};

}  // namespace mpdgram::estimation
