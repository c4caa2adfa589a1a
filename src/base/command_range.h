#pragma once

#include <optional>
#include <sstream>

#include <fmt/format.h>

#include "base/log_record.h"

namespace mpdgram {

/// Commands whose outcome an operator's applications got as `unknown`. They know a command by the
/// takeover's epoch and number, and the rest of the log by the SendId of its gateway's endpoint.
struct CommandRange {
  Epoch epoch = 0;
  SequenceNumber first_sequence = 0;
  SendId first_send_id = 0;
  std::uint64_t count = 0;
};

[[nodiscard]] inline EventRecord encode_command_range(const CommandRange& range) {
  return {.kind = EventKind::commands,
          .detail =
              fmt::format("{} {} {}", std::uint64_t{range.epoch},
                          std::uint64_t{range.first_sequence}, std::uint64_t{range.first_send_id}),
          .count = range.count};
}

[[nodiscard]] inline std::optional<CommandRange> decode_command_range(const EventRecord& record) {
  std::uint64_t epoch = 0;
  std::uint64_t first_sequence = 0;
  std::uint64_t first_send_id = 0;
  if (record.kind != EventKind::commands ||
      !(std::istringstream{record.detail} >> epoch >> first_sequence >> first_send_id)) {
    return std::nullopt;
  }
  return CommandRange{epoch, first_sequence, first_send_id, record.count};
}

}  // namespace mpdgram
