#include "daemon/channels/channel_header.h"

#include <algorithm>
#include <limits>

#include "core/wire/byte_io.h"

namespace mpdgram::daemon {
namespace {

using std::chrono::microseconds;

constexpr std::uint8_t kHeaderVersion = 1;

enum class RecordType : std::uint8_t { datagram, gap, connected, reset, unreachable, reachable };

struct Record {
  RecordType type = RecordType::datagram;
  ChannelId channel = 0;
  std::uint64_t count = 0;
  Epoch epoch = 0;
  SequenceNumber sequence = 0;
  Duration age_bound{};
  Duration remaining_lifetime{};
  Payload payload;
};

Payload encode_record(const Record& record, std::string_view peer_name, HeaderBuffer& buffer) {
  const std::string_view name = peer_name.substr(0, kMaxHeaderNameSize);
  wire::ByteWriter writer{buffer};
  writer.write_integer<1>(kHeaderVersion);
  writer.write_integer<1>(static_cast<std::uint8_t>(record.type));
  writer.write_integer<1>(record.channel);
  writer.write_integer<1>(name.size());
  writer.write_integer<4>(
      std::min<std::uint64_t>(record.count, std::numeric_limits<std::uint32_t>::max()));
  writer.write_integer<8>(record.epoch);
  writer.write_integer<8>(record.sequence);
  writer.write_integer<4>(std::chrono::ceil<microseconds>(record.age_bound).count());
  writer.write_integer<4>(std::chrono::floor<microseconds>(record.remaining_lifetime).count());
  writer.write_bytes(std::as_bytes(std::span{name}));
  writer.write_bytes(record.payload);
  return std::span{buffer}.first(writer.get_size());
}

}  // namespace

Payload encode_delivery(const Delivery& delivery, std::string_view peer_name, TimePoint now,
                        HeaderBuffer& buffer) {
  return encode_record({.channel = delivery.channel,
                        .count = 1,
                        .epoch = delivery.epoch,
                        .sequence = delivery.sequence,
                        .age_bound = now - delivery.capture_time,
                        .remaining_lifetime = delivery.deadline - now,
                        .payload = delivery.payload},
                       peer_name, buffer);
}

std::optional<Payload> encode_notice(const Event& event, ChannelId channel,
                                     std::string_view peer_name, HeaderBuffer& buffer) {
  Record record{.channel = channel, .epoch = event.epoch};
  if (const auto* gap = std::get_if<Gap>(&event.detail)) {
    record.type = RecordType::gap;
    record.sequence = gap->first_sequence;
    record.count = gap->count;
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    record.type = RecordType::reset;
    record.payload = std::as_bytes(std::span{to_string(reset->reason)});
  } else if (const auto* reachability = std::get_if<Reachability>(&event.detail)) {
    record.type = reachability->is_reachable ? RecordType::reachable : RecordType::unreachable;
  } else if (std::holds_alternative<Connected>(event.detail)) {
    record.type = RecordType::connected;
  } else {
    return std::nullopt;
  }
  return encode_record(record, peer_name, buffer);
}

}  // namespace mpdgram::daemon
