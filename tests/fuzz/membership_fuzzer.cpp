// Passes the input to the parsers of a list's text, of its encoding, and of a saved file. In the
// texts, a byte from 0x80 stands for a valid entry or key, which the fuzzer could not guess.

#include "core/membership/membership.h"

#include <cstdlib>
#include <span>

#include "core/crypto/hash.h"
#include "core/crypto/key_text.h"
#include "core/membership/gateway_list_text.h"
#include "core/wire/field_codec.h"
#include "membership/test_gateways.h"

namespace mpdgram::membership {
namespace {

struct TestEnvelope {
  crypto::ByteView content;
  crypto::KeyBytes signer{};
  crypto::Signature signature{};
  using Fields =
      wire::FieldList<wire::Field<1, &TestEnvelope::content>, wire::Field<2, &TestEnvelope::signer>,
                      wire::Field<3, &TestEnvelope::signature>>;
};

/// Returns a signed list whose content is any `content`.
std::vector<std::byte> sign_content(crypto::ByteView content) {
  static const crypto::KeyBytes signer = get_authority_key(0).bytes;
  const auto digest =
      crypto::compute_sha256({crypto::to_bytes("mpdgram gateway list"), signer, content});
  return wire::encode_fields(
      TestEnvelope{content, signer, crypto::sign_message(make_authority(0), digest)});
}

void check_input(std::span<const std::uint8_t> input) {
  std::string text;
  for (const std::uint8_t byte : input) {
    const GatewayAddress gateway = make_gateway(byte % 4);
    if (byte < 0x80) {
      text += static_cast<char>(byte);
    } else {
      text += byte < 0xC0 ? '\n' + format_gateway_entry(gateway) : to_string(gateway.public_key);
    }
  }
  static const FleetIdentity fleet = get_test_fleet();
  Membership membership{{make_gateway(0)}, fleet, text};
  membership.handle_list(make_gateway(0), std::as_bytes(input));
  membership.handle_list(make_gateway(0), sign_content(std::as_bytes(input)));
  static_cast<void>(parse_signed_list(text, ""));
  if (const auto signed_text =
          sign_list_text("version 1\n" + text, "", make_authority(0), UnknownFieldPolicy::accept)) {
    membership.handle_list(make_gateway(0), parse_signed_list(*signed_text, "").value().bytes);
    if (sign_list_text(*signed_text, "", make_authority(0), UnknownFieldPolicy::accept) !=
        signed_text) {
      std::abort();
    }
  }
  const std::string saved_text = membership.format_text();
  if (Membership{{make_gateway(0)}, fleet, saved_text}.format_text() != saved_text) {
    std::abort();
  }
}

}  // namespace
}  // namespace mpdgram::membership

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  mpdgram::membership::check_input({data, size});
  return 0;
}
