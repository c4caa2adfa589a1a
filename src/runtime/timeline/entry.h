#pragma once

#include <optional>
#include <string>

#include "base/log_record.h"
#include "runtime/log/role.h"

namespace mpdgram::timeline {

/// One event, or a run of equal ones. Text that does not apply is empty.
struct Entry {
  WallTime time;
  WallTime end_time;                    ///< Of the last event of a run.
  log::Role source = log::Role::robot;  ///< The end that logged the event, by its own clock.
  std::string robot;  ///< Its name if a gateway's log has it, or else its public key, if known.
  std::string gateway;
  std::optional<Epoch> epoch;
  std::string kind;
  std::string subject;
  std::string detail;
  std::uint64_t count = 1;
  std::optional<SequenceNumber> first_sequence;  ///< Of a gap.
};

}  // namespace mpdgram::timeline
