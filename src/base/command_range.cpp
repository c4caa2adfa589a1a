#include "base/command_range.h"

#include <array>
#include <sstream>

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace mpdgram {
namespace {

constexpr std::string_view kPendingSubject = "pending";
constexpr std::string_view kFinalSubject = "final";
constexpr std::string_view kRelayedSubject = "relayed";
constexpr std::string_view kUnreportedSubject = "unreported";

std::string_view get_settlement_subject(RangeKind kind) {
  if (kind == RangeKind::forwarded) {
    return "forwarded";
  }
  return kind == RangeKind::delivered ? "delivered" : "gap";
}

template <typename... Numbers>
EventRecord encode_numbers(std::string_view subject, std::uint64_t count, Numbers... numbers) {
  return {.kind = EventKind::commands,
          .subject = std::string{subject},
          .detail = fmt::to_string(fmt::join(std::array{std::uint64_t{numbers}...}, " ")),
          .count = count};
}

template <std::size_t kCount>
std::optional<std::array<std::uint64_t, kCount>> decode_numbers(const EventRecord& record,
                                                                std::string_view subject) {
  if (record.kind != EventKind::commands || record.subject != subject) {
    return std::nullopt;
  }
  std::array<std::uint64_t, kCount> numbers{};
  std::istringstream detail{record.detail};
  for (std::uint64_t& number : numbers) {
    detail >> number;
  }
  return detail ? std::optional{numbers} : std::nullopt;
}

}  // namespace

std::uint64_t get_key_prefix(const PublicKey& key) {
  std::uint64_t prefix = 0;
  for (const std::byte byte : std::span{key.bytes}.first(sizeof(prefix))) {
    prefix = prefix << 8U | std::to_integer<std::uint64_t>(byte);
  }
  return prefix;
}

EventRecord encode_relayed_range(const RelayedRange& range) {
  const auto& [source, target, is_only_copy, count] = range;
  return encode_numbers(kRelayedSubject, count, source.key_prefix, source.epoch,
                        source.first_sequence, target.key_prefix, target.epoch,
                        target.first_sequence, is_only_copy ? 1U : 0U);
}

std::optional<RelayedRange> decode_relayed_range(const EventRecord& record) {
  if (const auto numbers = decode_numbers<7>(record, kRelayedSubject)) {
    const auto& fields = *numbers;
    return RelayedRange{{fields[0], fields[1], fields[2]},
                        {fields[3], fields[4], fields[5]},
                        fields[6] != 0,
                        record.count};
  }
  return std::nullopt;
}

EventRecord encode_command_range(const CommandRange& range) {
  return encode_numbers({}, range.count, range.epoch, range.first_sequence, range.first_send_id,
                        range.first_logged_id);
}

std::optional<CommandRange> decode_command_range(const EventRecord& record) {
  if (const auto numbers = decode_numbers<4>(record, {})) {
    const auto [epoch, first_sequence, first_send_id, first_logged_id] = *numbers;
    return CommandRange{epoch, first_sequence, first_send_id, record.count, first_logged_id};
  }
  return std::nullopt;
}

EventRecord encode_pending_commands(const PendingCommands& commands) {
  return encode_numbers(commands.is_final ? kFinalSubject : kPendingSubject, commands.count,
                        commands.takeover_start, commands.epoch, commands.first_sequence);
}

std::optional<PendingCommands> decode_pending_commands(const EventRecord& record) {
  const bool is_final = record.subject == kFinalSubject;
  if (const auto numbers = decode_numbers<3>(record, is_final ? kFinalSubject : kPendingSubject)) {
    const auto [takeover_start, epoch, first_sequence] = *numbers;
    return PendingCommands{takeover_start, epoch, first_sequence, record.count, is_final};
  }
  return std::nullopt;
}

EventRecord encode_unreported_commands(const UnreportedCommands& commands) {
  return encode_numbers(kUnreportedSubject, 0, commands.key_prefix, commands.first_logged_id);
}

std::optional<UnreportedCommands> decode_unreported_commands(const EventRecord& record) {
  if (const auto numbers = decode_numbers<2>(record, kUnreportedSubject)) {
    return UnreportedCommands{numbers->front(), numbers->back()};
  }
  return std::nullopt;
}

EventRecord encode_settled_commands(const SettledCommands& commands) {
  return encode_numbers(get_settlement_subject(commands.kind), commands.count,
                        commands.first_sequence);
}

std::optional<SettledCommands> decode_settled_commands(const EventRecord& record) {
  for (const RangeKind kind : {RangeKind::delivered, RangeKind::forwarded, RangeKind::gap}) {
    if (const auto numbers = decode_numbers<1>(record, get_settlement_subject(kind))) {
      return SettledCommands{kind, numbers->front(), record.count};
    }
  }
  return std::nullopt;
}

}  // namespace mpdgram
