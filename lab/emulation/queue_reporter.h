#pragma once

#include "base/ring_queue.h"
#include "lab/emulation/fifo_queue.h"
#include "lab/emulation/link_conditions.h"

namespace mpdgram::emulation {

/// Counts the bytes in an uplink's access queue as its robot sends them. The simulator's
/// AccessStage sees a packet only at the end of a window, which is too late for the robot.
class QueueReporter {
 public:
  QueueReporter(const LinkConditions& conditions, Duration interval)
      : conditions_(conditions), interval_(interval) {}

  void add_packet(TimePoint now, std::size_t size) {
    const auto sample = conditions_.get_sample(now);
    const auto departure = queue_.enqueue_packet(
        std::max(now, sample.handover_end), size, sample.get_queue_capacity(),
        [this](TimePoint time) { return conditions_.get_sample(time).bits_per_second; });
    if (departure) {
      packets_.push_back({*departure - conditions_.get_sample(*departure).get_shaper_lead(), size});
      queued_bytes_ += size;
    }
  }

  /// Returns the queued bytes if a report is due.
  [[nodiscard]] std::optional<std::size_t> poll_report(TimePoint now) {
    if (now < report_time_) {
      return std::nullopt;
    }
    report_time_ = now + interval_;
    while (!packets_.empty() && packets_.front().first <= now) {
      queued_bytes_ -= packets_.pop_front().second;
    }
    return queued_bytes_;
  }
  [[nodiscard]] TimePoint get_report_time() const { return report_time_; }

 private:
  LinkConditions conditions_;
  Duration interval_;
  TimePoint report_time_;
  FifoQueue queue_;
  RingQueue<std::pair<TimePoint, std::size_t>> packets_;  ///< Departure times and sizes.
  std::size_t queued_bytes_ = 0;
};

}  // namespace mpdgram::emulation
