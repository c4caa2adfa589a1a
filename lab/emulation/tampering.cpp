#include "lab/emulation/tampering.h"

#include <algorithm>

#include "core/wire/multipath_options.h"
#include "core/wire/packet.h"

namespace mpdgram::emulation {

void corrupt_packet(std::span<std::byte> bytes, RandomStream& random) {
  if (bytes.empty()) {
    return;
  }
  const auto tail = bytes.subspan(random.draw_integer() % bytes.size());
  const std::size_t byte_count = 1 + random.draw_integer() % 4;
  for (std::byte& byte : tail.first(std::min(byte_count, tail.size()))) {
    byte ^= static_cast<std::byte>(1 + random.draw_integer() % 255);
  }
}

bool forge_next_packet(std::span<std::byte> bytes, RandomStream& random) {
  auto packet = wire::parse_packet(bytes);
  if (!packet) {
    return false;
  }
  ++packet->header.sequence_number;
  wire::ByteWriter header_writer{bytes};
  wire::begin_header(packet->header, header_writer);
  header_writer.reserve_bytes(packet->options.size());
  wire::finish_header(bytes, header_writer);

  wire::OptionReader reader{packet->options};
  while (const auto option = reader.read_option()) {
    if (const auto sequence = wire::decode_mp_seq(*option)) {
      const std::size_t body_offset = option->body.data() - bytes.data();
      wire::ByteWriter writer{bytes.subspan(body_offset - wire::kOptionPrefixSize)};
      wire::encode_option(wire::MpSeq{*sequence + 1}, writer);
    }
  }
  for (std::byte& byte : bytes.subspan(packet->header_size)) {
    byte = static_cast<std::byte>(random.draw_integer());
  }
  return true;
}

}  // namespace mpdgram::emulation
