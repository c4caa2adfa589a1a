// Feeds fragments, as an authenticated peer can send them, to a reassembler.

#include <cstdlib>

#include "core/receive/reassembler.h"
#include "core/wire/byte_io.h"

namespace mpdgram {
namespace {

/// Each byte of a message depends on its offset, so that a misplaced fragment or a hole shows.
Payload get_message_bytes(std::size_t offset, std::size_t size) {
  constexpr std::size_t kPeriod = 251;
  static const auto pattern = [] {
    std::vector<std::byte> bytes(kMaxMessageSize + wire::kMaxRelayHeaderSize + kPeriod);
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      bytes[index] = static_cast<std::byte>(1 + index % kPeriod);
    }
    return bytes;
  }();
  return std::span{pattern}.subspan(offset % kPeriod, size);
}

/// Mostly returns multiples of 128, so that random fragments can complete a message.
std::uint32_t read_size(wire::ByteReader& input) {
  const std::uint32_t value = input.read_integer<std::uint8_t>();
  return value < 224 ? value % 16 * 128 : input.read_integer<std::uint32_t>() % (1U << 24U);
}

void add_fragment(wire::ByteReader& input, TimePoint now, receive::Reassembler& reassembler) {
  const wire::Fragment fragment{.offset = read_size(input),
                                .message_size = read_size(input),
                                .message_number = input.read_integer<std::uint8_t>() % 8U};
  const Payload payload = get_message_bytes(fragment.offset, read_size(input) % kMaxPayloadSize);
  const auto sequence = input.read_integer<std::uint8_t>();
  const auto progress = reassembler.add_fragment(
      fragment, payload, sequence < 128 ? std::optional<SequenceNumber>{sequence} : std::nullopt,
      now + kDefaultLifetime);
  if (progress.payload && !std::ranges::equal(progress.payload->get_payload(),
                                              get_message_bytes(0, fragment.message_size))) {
    std::abort();
  }
}

}  // namespace
}  // namespace mpdgram

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mpdgram;
  wire::ByteReader input{std::as_bytes(std::span{data, size})};
  PayloadPool pool;
  std::size_t memory_size = 0;
  receive::Reassembler reassembler{pool, memory_size};
  for (TimePoint now; input.get_remaining_size() > 0 && !input.has_failed();) {
    const auto operation = input.read_integer<std::uint8_t>();
    if (operation % 16 == 0) {
      reassembler.discard_expired(now += std::chrono::milliseconds{operation});
    } else if (operation % 16 == 1) {
      reassembler.discard_before(operation / 2U);
    } else {
      add_fragment(input, now, reassembler);
    }
    if (memory_size > receive::Reassembler::kCapacity) {
      std::abort();
    }
  }
  return 0;
}
