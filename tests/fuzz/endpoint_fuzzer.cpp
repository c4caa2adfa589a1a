// Feeds a robot and a gateway packets that are authentic and otherwise arbitrary.

#include "endpoint/hostile_peer.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  mpdgram::endpoint::run_hostile_peer_script(std::as_bytes(std::span{data, size}));
  return 0;
}
