// Feeds length-prefixed control messages, as an authenticated peer can send them, to an operator.

#include <algorithm>
#include <cstdlib>

#include "core/wire/byte_io.h"
#include "takeover/operator/relay_receiver.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mpdgram;
  wire::ByteReader reader{std::as_bytes(std::span{data, size})};
  takeover::RelayReceiver receiver;
  std::optional<std::pair<Epoch, SequenceNumber>> last_position;
  while (reader.get_remaining_size() > 0) {
    const Payload bytes = reader.read_bytes(reader.read_integer<std::uint16_t>() % kMaxPayloadSize);
    const auto message = takeover::decode_control_message(bytes);
    if (!message) {
      continue;
    }
    const takeover::EncodedMessage encoded = takeover::encode_control_message(*message);
    if (encoded.size() > bytes.size() || !takeover::decode_control_message(encoded)) {
      std::abort();
    }
    const auto* datagram = std::get_if<takeover::RelayedDatagram>(&*message);
    if (datagram != nullptr && receiver.handle_datagram(*datagram, {})) {
      const std::pair position{datagram->epoch, datagram->sequence};
      if (std::exchange(last_position, position) >= position) {
        std::abort();
      }
    }
  }
  return 0;
}
