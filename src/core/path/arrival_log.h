#pragma once

#include <array>

#include "base/duration_math.h"
#include "base/prefetch.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::path {

/// The arrival times that the receiving side of one subflow has yet to report, and when the report
/// is due. Each time is reported twice, so that one lost feedback packet costs no sample.
class ArrivalLog {
 public:
  void add_arrival(PacketNumber number, TimePoint arrival_time);
  /// Asks for a report within `delay`, for one more packet.
  void request_report(TimePoint now, Duration delay) {
    // The log must not overflow before its report.
    limit_due_time(++request_count_ < wire::kMaxArrivalAges * 3 / 4 ? now + delay : now);
  }
  void limit_due_time(TimePoint time) { due_time_ = std::min(due_time_, time); }

  /// Returns the ages of the packets up to `greatest_received`.
  [[nodiscard]] wire::ArrivalAges make_ages(TimePoint now, PacketNumber greatest_received) const;
  /// Notes a report that probably reaches the peer.
  void handle_report_sent();
  void cancel_report() {
    due_time_ = kNever;
    request_count_ = 0;
  }

  [[nodiscard]] bool has_unreported() const { return first_unrepeated_ < end_; }
  [[nodiscard]] TimePoint get_due_time() const { return due_time_; }
  /// Leaves out the arrival times, which an arrival only writes.
  void prefetch_state() const { prefetch_object(first_unrepeated_); }

 private:
  /// Indexed by the packet number modulo the size. kDistantPast for a packet that has not arrived.
  std::array<TimePoint, wire::kMaxArrivalAges> arrival_times_{};
  /// The first packets that were not reported twice, not reported once, and not received.
  PacketNumber first_unrepeated_ = 0;
  PacketNumber first_unreported_ = 0;
  PacketNumber end_ = 0;
  std::size_t request_count_ = 0;
  TimePoint due_time_ = kNever;
};

}  // namespace mpdgram::path
