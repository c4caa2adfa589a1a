#pragma once

#include <map>
#include <utility>

#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Accumulates drops until they are reported to the operator.
class DropCounters {
 public:
  void count_drops(Direction direction, MissCause cause, std::uint64_t count) {
    if (count > 0) {
      counts_[{direction, cause}] += static_cast<std::uint32_t>(count);
    }
  }

  /// Calls `send_report` with each DropReport, and keeps those for which it returns false.
  template <typename Sender>
  void flush_reports(Sender send_report) {
    std::erase_if(counts_, [&](const auto& entry) {
      return send_report(DropReport{entry.first.first, entry.first.second, entry.second});
    });
  }

 private:
  std::map<std::pair<Direction, MissCause>, std::uint32_t> counts_;
};

}  // namespace mpdgram::takeover
