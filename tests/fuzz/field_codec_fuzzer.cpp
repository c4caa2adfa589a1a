// Decodes the input as each kind of message. Whatever is accepted must survive a round trip.

#include <cstdlib>

#include "core/handshake/handshake_packets.h"
#include "core/wire/field_codec.h"
#include "runtime/ipc/messages.h"
#include "runtime/ipc/public_schemas.h"
#include "takeover/control_message.h"

namespace mpdgram {
namespace {

template <typename Message>
void check_round_trip(Payload bytes) {
  if (const auto message = wire::decode_fields<Message>(bytes)) {
    const std::vector encoded = wire::encode_fields(*message);
    const auto decoded = wire::decode_fields<Message>(encoded);
    if (!decoded || wire::encode_fields(*decoded) != encoded) {
      std::abort();
    }
  }
}

}  // namespace
}  // namespace mpdgram

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mpdgram;
  const Payload bytes = std::as_bytes(std::span{data, size});
  check_round_trip<wire::ControlOption>(bytes);
  check_round_trip<handshake::RequestPayload>(bytes);
  check_round_trip<handshake::ResponsePayload>(bytes);
  check_round_trip<handshake::Rejection>(bytes);
  check_round_trip<takeover::ControlMessage>(bytes);
  check_round_trip<ipc::ClientMessage>(bytes);
  check_round_trip<ipc::DaemonMessage>(bytes);
  check_round_trip<ipc::DaemonDescription>(bytes);
  return 0;
}
