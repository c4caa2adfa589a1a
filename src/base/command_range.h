#pragma once

// The log records by which `reconcile` follows an operator's commands from end to end. All are
// events of EventKind::commands, whose subject tells them apart. Their sequence numbers are those
// of the operator's outcomes, which no two takeovers share. RelayedRange serves the other
// direction.

#include <optional>

#include "base/log_record.h"

namespace mpdgram {

/// Commands whose outcome an operator's applications got as `unknown`. They know a command by the
/// takeover's epoch and number, and the rest of the log by the SendId of the endpoint.
struct CommandRange {
  Epoch epoch = 0;
  SequenceNumber first_sequence = 0;
  SendId first_send_id = 0;  ///< As in a `refused` record.
  std::uint64_t count = 0;
  SendId first_logged_id = first_send_id;  ///< As in a `sent` record.
};

/// An operator's commands from the first one without an outcome. If the operator crashes, its
/// clients report these and any later ones as `unknown`.
struct PendingCommands {
  SequenceNumber takeover_start = 0;  ///< The sequence number of the takeover's first command.
  Epoch epoch = 0;
  SequenceNumber first_sequence = 0;
  std::uint64_t count = 0;
  bool is_final = false;  ///< The takeover has ended, so there are no later ones.
  friend bool operator==(const PendingCommands&, const PendingCommands&) = default;
};

/// The commands of a console's page from the first one whose outcome it may not have got. If the
/// connection ends, the page reports these and all later ones as `unknown`.
struct UnreportedCommands {
  std::uint64_t key_prefix = 0;  ///< Of the page's operator.
  SendId first_logged_id = 0;    ///< As in a `sent` record.
};

/// Commands that a robot has delivered or forwarded, or never will.
struct SettledCommands {
  RangeKind kind = RangeKind::gap;  ///< Or `delivered`, or `forwarded`.
  SequenceNumber first_sequence = 0;
  std::uint64_t count = 0;
};

/// A datagram on a gateway's connection with a robot or an operator.
struct LegPosition {
  std::uint64_t key_prefix = 0;  ///< Of that peer's public key.
  Epoch epoch = 0;
  SequenceNumber first_sequence = 0;
};

/// Datagrams of a robot that a gateway has sent to an operator, without a confirmation in time.
struct RelayedRange {
  LegPosition source;
  LegPosition target;
  bool is_only_copy = false;  ///< No application of the gateway can have got them.
  std::uint64_t count = 0;
};

/// Returns the first 8 bytes of `key` as a big-endian number.
[[nodiscard]] std::uint64_t get_key_prefix(const PublicKey& key);

[[nodiscard]] EventRecord encode_relayed_range(const RelayedRange& range);
[[nodiscard]] std::optional<RelayedRange> decode_relayed_range(const EventRecord& record);
[[nodiscard]] EventRecord encode_command_range(const CommandRange& range);
[[nodiscard]] std::optional<CommandRange> decode_command_range(const EventRecord& record);
[[nodiscard]] EventRecord encode_pending_commands(const PendingCommands& commands);
[[nodiscard]] std::optional<PendingCommands> decode_pending_commands(const EventRecord& record);
[[nodiscard]] EventRecord encode_unreported_commands(const UnreportedCommands& commands);
[[nodiscard]] std::optional<UnreportedCommands> decode_unreported_commands(
    const EventRecord& record);
[[nodiscard]] EventRecord encode_settled_commands(const SettledCommands& commands);
[[nodiscard]] std::optional<SettledCommands> decode_settled_commands(const EventRecord& record);

}  // namespace mpdgram
