// Feeds datagrams, as an application can send them, to the parser of channel headers.

#include <algorithm>
#include <cstdlib>

#include "daemon/channels/channel_header.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mpdgram;
  constexpr ChannelId kChannel = 1;
  constexpr std::string_view kName = "r1";
  const Payload datagram = std::as_bytes(std::span{data, size});
  const auto payload = daemon::strip_header(datagram, kChannel, kName);
  if (payload && !std::ranges::equal(datagram.subspan(daemon::kFixedHeaderSize, kName.size()),
                                     std::as_bytes(std::span{kName}))) {
    std::abort();
  }
  daemon::HeaderEncoder encoder;
  const auto restored = daemon::strip_header(
      encoder.encode_record({.payload = datagram}, kChannel, kName), kChannel, kName);
  if (!restored || !std::ranges::equal(*restored, datagram)) {
    std::abort();
  }
  return 0;
}
