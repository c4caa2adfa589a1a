// Passes the input to a Membership as a received list and as a saved file. A byte from 0x80 stands
// for a valid entry or key, which the fuzzer could not guess.

#include <cstdlib>
#include <span>

#include "core/membership/gateway_list_text.h"
#include "core/membership/membership.h"
#include "membership/test_gateways.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using mpdgram::membership::make_gateway;
  using mpdgram::membership::Membership;
  std::string text;
  for (const std::uint8_t byte : std::span{data, size}) {
    const auto gateway = make_gateway(byte % 4);
    if (byte < 0x80) {
      text += static_cast<char>(byte);
    } else if (byte < 0xC0) {
      text += mpdgram::membership::format_gateway_entry(gateway) + '\n';
    } else {
      text += to_string(gateway.public_key);
    }
  }
  Membership membership{{}, {make_gateway(0)}, text};
  membership.handle_list({}, make_gateway(0), text);
  membership.handle_list({}, make_gateway(0), "version 1\n" + text);
  const std::string saved_text = membership.format_text();
  if (Membership{{}, {make_gateway(0)}, saved_text}.format_text() != saved_text) {
    std::abort();
  }
  return 0;
}
