#pragma once

#include <algorithm>
#include <utility>

#include "core/connection/path_set.h"

namespace mpdgram::connection {

/// Detects a subflow on which packets are sent and none arrives. The Transfer regards such a
/// subflow as responsive for as long as its feedback arrives on another one.
class AnswerMonitor {
 public:
  /// Call it periodically. Returns true if an answer has just become overdue. The packets sent may
  /// have needed none, so the caller then sends one that does.
  bool check_subflow(TimePoint now, const MultipathSubflow& subflow, Duration rtt) {
    if (now - subflow.last_receive_time < kReplyDuration) {
      sent_packet_count_ = subflow.sent.packet_count;
      answer_deadline_ = kNever;
    } else if (subflow.sent.packet_count > sent_packet_count_) {
      answer_deadline_ = std::min(answer_deadline_, now + 2 * rtt + kAnswerMargin);
    }
    return !std::exchange(is_overdue_, now >= answer_deadline_) && is_overdue_;
  }

  [[nodiscard]] bool is_overdue() const { return is_overdue_; }

 private:
  /// Packets sent this soon after an arrival may be its acknowledgements.
  static constexpr Duration kReplyDuration = std::chrono::milliseconds{500};
  static constexpr Duration kAnswerMargin = std::chrono::milliseconds{150};

  std::uint64_t sent_packet_count_ = 0;
  TimePoint answer_deadline_ = kNever;
  bool is_overdue_ = false;
};

}  // namespace mpdgram::connection
