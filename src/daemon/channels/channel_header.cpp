#include "daemon/channels/channel_header.h"

#include <algorithm>
#include <limits>

#include "core/wire/byte_io.h"

namespace mpdgram::daemon {
namespace {

using std::chrono::microseconds;

constexpr std::uint8_t kHeaderVersion = 1;
constexpr std::size_t kMaxHeaderNameSize = 255;

std::array<std::byte, 4> encode_prefix(RecordType type, ChannelId channel, std::string_view name) {
  return {std::byte{kHeaderVersion}, static_cast<std::byte>(type), std::byte{channel},
          static_cast<std::byte>(name.size())};
}

}  // namespace

HeaderRecord make_header_record(const Delivery& delivery, TimePoint now) {
  return {.count = 1,
          .epoch = delivery.epoch,
          .sequence = delivery.sequence,
          .age_bound = now - delivery.capture_time,
          .remaining_lifetime = delivery.deadline - now,
          .payload = delivery.payload};
}

std::optional<HeaderRecord> make_header_record(const Event& event) {
  HeaderRecord record{.epoch = event.epoch};
  if (const auto* gap = std::get_if<Gap>(&event.detail)) {
    record.type = RecordType::gap;
    record.sequence = gap->first_sequence;
    record.count = gap->count;
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    record.type = RecordType::reset;
    record.count = reset->is_planned_move ? 1 : 0;
    record.payload = std::as_bytes(std::span{to_string(reset->reason)});
  } else if (const auto* reachability = std::get_if<Reachability>(&event.detail)) {
    record.type = reachability->is_reachable ? RecordType::reachable : RecordType::unreachable;
  } else if (std::holds_alternative<Connected>(event.detail)) {
    record.type = RecordType::connected;
  } else {
    return std::nullopt;
  }
  return record;
}

std::optional<Payload> strip_header(Payload datagram, ChannelId channel, std::string_view name) {
  const auto prefix = encode_prefix(RecordType::datagram, channel, name);
  const std::size_t header_size = kFixedHeaderSize + name.size();
  if (datagram.size() < header_size || !std::ranges::equal(datagram.first(prefix.size()), prefix) ||
      !std::ranges::equal(datagram.subspan(kFixedHeaderSize, name.size()),
                          std::as_bytes(std::span{name}))) {
    return std::nullopt;
  }
  return datagram.subspan(header_size);
}

Payload HeaderEncoder::encode_record(const HeaderRecord& record, ChannelId channel,
                                     std::string_view peer_name,
                                     const std::optional<receipts::Header>& prefix) {
  const std::string_view name = peer_name.substr(0, kMaxHeaderNameSize);
  std::vector<std::byte>& buffer = buffers_[record_count_++ % buffers_.size()];
  buffer.resize(sizeof(*prefix) + kFixedHeaderSize + name.size() + record.payload.size());
  wire::ByteWriter writer{buffer};
  if (prefix) {
    writer.write_bytes(std::as_bytes(std::span{&*prefix, 1}));
  }
  if (!prefix || (prefix->flags & receipts::Header::kHasVersion1Header) != 0) {
    writer.write_bytes(encode_prefix(record.type, channel, name));
    writer.write_integer<4>(
        std::min<std::uint64_t>(record.count, std::numeric_limits<std::uint32_t>::max()));
    writer.write_integer<8>(record.epoch);
    writer.write_integer<8>(record.sequence);
    writer.write_integer<4>(std::chrono::ceil<microseconds>(record.age_bound).count());
    writer.write_integer<4>(std::chrono::floor<microseconds>(record.remaining_lifetime).count());
    writer.write_bytes(std::as_bytes(std::span{name}));
  }
  writer.write_bytes(record.payload);
  return std::span{buffer}.first(writer.get_size());
}

}  // namespace mpdgram::daemon
