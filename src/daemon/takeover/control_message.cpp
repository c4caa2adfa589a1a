#include "daemon/takeover/control_message.h"

#include <tuple>

#include <boost/mp11/algorithm.hpp>

#include "core/wire/byte_io.h"
#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {
namespace {

using std::chrono::milliseconds;

// The fields of each message in wire order. A name or a payload extends to the end.
auto tie_fields(LeaseRequest& value) {
  return std::tie(value.session, value.is_release, value.name);
}
auto tie_fields(LeaseStatus& value) {
  return std::tie(value.session, value.remaining_time, value.operator_name);
}
auto tie_fields(Command& value) {
  return std::tie(value.session, value.channel, value.priority, value.payload);
}
auto tie_fields(RelayedDatagram& value) {
  return std::tie(value.epoch, value.sequence, value.channel, value.fragment, value.payload);
}
auto tie_fields(RelayedReset& value) { return std::tie(value.epoch, value.reason); }
auto tie_fields(UnknownRobot& /*value*/) { return std::tie(); }
auto tie_fields(RelayedGap& /*value*/) { return std::tie(); }

template <typename Field>
void write_field(wire::ByteWriter& writer, const Field& field) {
  if constexpr (std::is_same_v<Field, milliseconds>) {
    writer.write_integer<4>(static_cast<std::uint64_t>(field.count()));
  } else if constexpr (std::is_scalar_v<Field> || std::is_convertible_v<Field, std::uint64_t>) {
    writer.write_integer<sizeof(Field)>(static_cast<std::uint64_t>(field));
  } else {
    writer.write_bytes(std::as_bytes(std::span{field}));
  }
}

template <typename Field>
void read_field(wire::ByteReader& reader, Field& field) {
  if constexpr (std::is_same_v<Field, milliseconds>) {
    field = milliseconds{reader.read_integer<std::uint32_t>()};
  } else if constexpr (std::is_scalar_v<Field> || std::is_convertible_v<Field, std::uint64_t>) {
    field = reader.read_integer<Field>();
  } else {
    const Payload rest = reader.read_bytes(reader.get_remaining_size());
    field = {reinterpret_cast<const typename Field::value_type*>(rest.data()), rest.size()};
  }
}

template <typename Field>
bool is_valid_field(const Field& /*field*/) {
  return true;
}
bool is_valid_field(std::string_view name) { return name.empty() || is_peer_name(name); }
bool is_valid_field(Fragment fragment) { return fragment <= Fragment::second; }
bool is_valid_field(Priority value) { return static_cast<std::size_t>(value) < kPriorityCount; }
bool is_valid_field(ResetReason value) {
  return static_cast<std::size_t>(value) < kResetReasonCount;
}

template <typename Message>
std::optional<ControlMessage> read_message(wire::ByteReader& reader) {
  Message message;
  const bool is_valid = std::apply(
      [&](auto&... fields) {
        (read_field(reader, fields), ...);
        return !reader.has_failed() && (is_valid_field(fields) && ...);
      },
      tie_fields(message));
  return is_valid ? std::optional<ControlMessage>{message} : std::nullopt;
}

}  // namespace

Payload encode_control_message(const ControlMessage& message, ControlBuffer& buffer) {
  wire::ByteWriter writer{buffer};
  writer.write_integer<1>(message.index());
  const auto write_fields = [&](const auto&... fields) { (write_field(writer, fields), ...); };
  std::visit([&](auto value) { std::apply(write_fields, tie_fields(value)); }, message);
  return std::span{buffer}.first(writer.get_size());
}

std::array<Payload, 2> encode_fragments(const RelayedDatagram& datagram,
                                        std::array<ControlBuffer, 2>& buffers) {
  RelayedDatagram first = datagram;
  first.fragment = Fragment::first;
  first.payload = datagram.payload.first(datagram.payload.size() / 2);
  RelayedDatagram second = datagram;
  second.fragment = Fragment::second;
  second.payload = datagram.payload.subspan(first.payload.size());
  return {encode_control_message(first, buffers[0]), encode_control_message(second, buffers[1])};
}

std::optional<ControlMessage> decode_control_message(Payload bytes) {
  constexpr std::size_t kTypeCount = std::variant_size_v<ControlMessage>;
  wire::ByteReader reader{bytes};
  const auto type = reader.read_integer<std::uint8_t>();
  if (type >= kTypeCount) {
    return std::nullopt;
  }
  return boost::mp11::mp_with_index<kTypeCount>(type, [&](auto index) {
    return read_message<std::variant_alternative_t<index, ControlMessage>>(reader);
  });
}

}  // namespace mpdgram::daemon
