#include "takeover/control_message.h"

#include <fmt/format.h>
#include <boost/mp11/algorithm.hpp>

#include "base/peer_name.h"
#include "core/wire/serializer.h"

namespace mpdgram::takeover {
namespace {

constexpr unsigned kTypeBitCount = 4;
constexpr unsigned kTypeMask = (1U << kTypeBitCount) - 1;
constexpr std::size_t kTypeCount = std::variant_size_v<ControlMessage>;
static_assert(kTypeCount <= kTypeMask + 1);

template <typename Field>
bool is_valid_field(const Field& /*field*/) {
  return true;
}
bool is_valid_field(std::string_view name) { return name.empty() || is_peer_name(name); }
bool is_valid_field(Payload payload) { return payload.size() <= kMaxMessageSize; }
bool is_valid_field(LeaseAction action) { return action <= LeaseAction::renew; }
bool is_valid_field(RequestProgress progress) { return progress <= RequestProgress::forwarded; }
bool is_valid_field(RelayedPart part) { return part <= RelayedPart::deferred; }
bool is_valid_field(Direction direction) { return direction <= Direction::uplink; }
bool is_valid_field(MissCause value) { return static_cast<std::size_t>(value) < kMissCauseCount; }
bool is_valid_field(Priority value) { return static_cast<std::size_t>(value) < kPriorityCount; }
bool is_valid_field(ResetReason value) {
  return static_cast<std::size_t>(value) < kResetReasonCount;
}

template <typename Message>
std::optional<ControlMessage> read_message(Payload fields) {
  return wire::deserialize_value<Message>(fields,
                                          [](const auto& field) { return is_valid_field(field); });
}

}  // namespace

EncodedMessage encode_control_message(const ControlMessage& message) {
  return std::visit(
      [&](const auto& value) {
        EncodedMessage bytes(1 + wire::get_serialized_size(value));
        wire::ByteWriter writer{bytes};
        writer.write_integer<1>(std::size_t{kControlVersion} << kTypeBitCount | message.index());
        wire::serialize_value(value, writer);
        return bytes;
      },
      message);
}

Result<ControlMessage, Unsupported> decode_control_message(Payload bytes) {
  if (bytes.empty()) {
    return tl::unexpected{Unsupported{}};
  }
  const auto first_byte = std::to_integer<std::uint8_t>(bytes.front());
  const std::size_t type = first_byte & kTypeMask;
  std::optional<ControlMessage> message;
  if (type == 0 || (type < kTypeCount && first_byte >> kTypeBitCount == kControlVersion)) {
    message = boost::mp11::mp_with_index<kTypeCount>(type, [&](auto index) {
      return read_message<std::variant_alternative_t<index, ControlMessage>>(bytes.subspan(1));
    });
  }
  if (!message) {
    return tl::unexpected{Unsupported{.first_byte = first_byte}};
  }
  return *std::move(message);
}

std::string describe_unsupported(const Unsupported& answer, std::string_view peer_name) {
  return fmt::format(
      "{} has version {} of the takeover messages, and cannot decode type {} of version {}; "
      "upgrade the older program",
      peer_name, answer.version, answer.first_byte & kTypeMask, answer.first_byte >> kTypeBitCount);
}

}  // namespace mpdgram::takeover
