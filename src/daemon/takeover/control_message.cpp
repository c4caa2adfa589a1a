#include "daemon/takeover/control_message.h"

#include <tuple>

#include <fmt/format.h>
#include <boost/mp11/algorithm.hpp>

#include "core/wire/byte_io.h"
#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {
namespace {

using std::chrono::milliseconds;

constexpr unsigned kTypeBitCount = 4;
constexpr unsigned kTypeMask = (1U << kTypeBitCount) - 1;
constexpr std::size_t kTypeCount = std::variant_size_v<ControlMessage>;
static_assert(kTypeCount <= kTypeMask + 1);

// The fields of each structure in wire order. A name or a payload extends to the end.
auto tie_fields(RobotIdentity& value) { return std::tie(value.instance, value.installation); }
auto tie_fields(DirectionHealth& value) { return std::tie(value.miss_percent, value.cause); }
auto tie_fields(TakeoverHealth& value) {
  return std::tie(value.commands, value.uplink, value.base_age, value.has_duplicate);
}
auto tie_fields(SendRate& value) {
  return std::tie(value.bits_per_second, value.is_application_limited);
}
auto tie_fields(Unsupported& value) { return std::tie(value.version, value.first_byte); }
auto tie_fields(LeaseRequest& value) {
  return std::tie(value.session, value.action, value.instance, value.is_supervisor,
                  value.command_count, value.health, value.operator_rate, value.name);
}
auto tie_fields(LeaseStatus& value) {
  return std::tie(value.identity, value.has_duplicate, value.session, value.remaining_time,
                  value.is_supervisor, value.missed_command_count, value.uplink_lifetime,
                  value.operator_name);
}
auto tie_fields(Command& value) {
  return std::tie(value.session, value.number, value.channel, value.payload);
}
auto tie_fields(RelayedDatagram& value) {
  return std::tie(value.epoch, value.sequence, value.channel, value.priority, value.payload);
}
auto tie_fields(RelayedReset& value) { return std::tie(value.epoch, value.reason); }
auto tie_fields(GatewayAnswer& value) { return std::tie(value.progress, value.is_supervisor); }
auto tie_fields(RelayedGap& /*value*/) { return std::tie(); }
auto tie_fields(RelayedLoss& value) {
  return std::tie(value.epoch, value.first_sequence, value.count);
}
auto tie_fields(DropReport& value) { return std::tie(value.direction, value.cause, value.count); }

/// Calls `visit` with each field of `value` that is not itself a structure.
template <typename Value, typename Visitor>
void visit_fields(Value& value, const Visitor& visit) {
  if constexpr (requires { tie_fields(value); }) {
    std::apply([&](auto&... fields) { (visit_fields(fields, visit), ...); }, tie_fields(value));
  } else {
    visit(value);
  }
}

template <typename Field>
std::size_t get_field_size(const Field& field) {
  if constexpr (std::ranges::range<Field>) {
    return field.size();
  } else {
    return std::is_same_v<Field, milliseconds> ? sizeof(std::uint32_t) : sizeof(Field);
  }
}

template <typename Field>
void write_field(wire::ByteWriter& writer, const Field& field) {
  if constexpr (std::is_same_v<Field, milliseconds>) {
    writer.write_integer<4>(static_cast<std::uint64_t>(field.count()));
  } else if constexpr (std::ranges::range<Field>) {
    writer.write_bytes(std::as_bytes(std::span{field}));
  } else {
    writer.write_integer<sizeof(Field)>(static_cast<std::uint64_t>(field));
  }
}

template <typename Field>
void read_field(wire::ByteReader& reader, Field& field) {
  if constexpr (std::is_same_v<Field, milliseconds>) {
    field = milliseconds{reader.read_integer<std::uint32_t>()};
  } else if constexpr (std::ranges::range<Field>) {
    const Payload rest = reader.read_bytes(reader.get_remaining_size());
    field = {reinterpret_cast<const typename Field::value_type*>(rest.data()), rest.size()};
  } else {
    field = reader.read_integer<Field>();
  }
}

template <typename Field>
bool is_valid_field(const Field& /*field*/) {
  return true;
}
bool is_valid_field(std::string_view name) { return name.empty() || is_peer_name(name); }
bool is_valid_field(LeaseAction action) { return action <= LeaseAction::renew; }
bool is_valid_field(RequestProgress progress) { return progress <= RequestProgress::forwarded; }
bool is_valid_field(Direction direction) { return direction <= Direction::uplink; }
bool is_valid_field(MissCause value) { return static_cast<std::size_t>(value) < kMissCauseCount; }
bool is_valid_field(Priority value) { return static_cast<std::size_t>(value) < kPriorityCount; }
bool is_valid_field(ResetReason value) {
  return static_cast<std::size_t>(value) < kResetReasonCount;
}

template <typename Message>
std::optional<ControlMessage> read_message(wire::ByteReader& reader) {
  Message message;
  bool is_valid = true;
  visit_fields(message, [&](auto& field) {
    read_field(reader, field);
    is_valid = is_valid && is_valid_field(field);
  });
  return is_valid && !reader.has_failed() ? std::optional<ControlMessage>{message} : std::nullopt;
}

}  // namespace

EncodedMessage encode_control_message(const ControlMessage& message) {
  return std::visit(
      [&](auto value) {
        std::size_t size = 1;
        visit_fields(value, [&](const auto& field) { size += get_field_size(field); });
        EncodedMessage bytes(size);
        wire::ByteWriter writer{bytes};
        writer.write_integer<1>(std::size_t{kControlVersion} << kTypeBitCount | message.index());
        visit_fields(value, [&](const auto& field) { write_field(writer, field); });
        return bytes;
      },
      message);
}

Result<ControlMessage, Unsupported> decode_control_message(Payload bytes) {
  wire::ByteReader reader{bytes};
  const auto first_byte = reader.read_integer<std::uint8_t>();
  const std::size_t type = first_byte & kTypeMask;
  std::optional<ControlMessage> message;
  if (type == 0 || (type < kTypeCount && first_byte >> kTypeBitCount == kControlVersion)) {
    message = boost::mp11::mp_with_index<kTypeCount>(type, [&](auto index) {
      return read_message<std::variant_alternative_t<index, ControlMessage>>(reader);
    });
  }
  if (!message) {
    return tl::unexpected{Unsupported{.first_byte = first_byte}};
  }
  return *message;
}

std::string describe_unsupported(const Unsupported& answer, std::string_view peer_name) {
  return fmt::format(
      "{} has version {} of the takeover messages, and cannot decode type {} of version {}; "
      "upgrade the older program",
      peer_name, answer.version, answer.first_byte & kTypeMask, answer.first_byte >> kTypeBitCount);
}

}  // namespace mpdgram::daemon
