#pragma once

// The control messages that are retransmitted until an MP_CONFIRM arrives.

#include <compare>
#include <cstdint>
#include <optional>
#include <variant>

#include "core/wire/control_options.h"
#include "core/wire/multipath_options.h"

namespace mpdgram::connection {

struct PriorityUpdate {
  std::uint64_t subflow_number = 0;
  std::uint8_t priority = 0;
};

using ControlMessage =
    std::variant<wire::MpAddAddress, wire::MpRemoveAddress, PriorityUpdate, wire::Setting,
                 wire::MoveRequest, wire::PhaseNotice, wire::GatewayListId, wire::MoveIntent,
                 wire::ServiceNotice, wire::ReaderNotice, wire::PathSummaries, wire::HealthReport,
                 wire::OperatorNotice>;

/// What a message is about. It supersedes earlier messages with an equal subject.
struct Subject {
  enum class Kind : std::uint8_t {
    address,
    priority,
    setting,
    move,
    phase,
    service,
    readers,
    operator_presence,
    path_summaries,
    health,
    gateway_list
  };

  Kind kind = Kind::address;
  std::uint8_t index = 0;  ///< The Address ID, PathSlot or SettingKind.
  friend auto operator<=>(const Subject&, const Subject&) = default;
};

[[nodiscard]] Subject get_subject(const ControlMessage& message);

}  // namespace mpdgram::connection
