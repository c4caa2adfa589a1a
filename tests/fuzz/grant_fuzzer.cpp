// Passes the input to the verifier of credentials, and to the parser of tokens: as a whole token,
// and as members that follow those of a valid header or of valid claims.

#include <cstdlib>
#include <span>

#include "grant/test_grants.h"

namespace mpdgram::grant {
namespace {

void check_token(const std::string& token, const Grant& signed_grant, const Verifier& verifier) {
  const auto grant = parse_token(token);
  if (!grant) {
    return;
  }
  const Credential credential = make_credential(token, Delegation{}).value();
  const auto verified = verifier.verify_credential(*make_credential(token), grant->holder_key);
  if (credential.size() > kMaxCredentialSize || (verified && *verified != signed_grant) ||
      describe_grant(*grant).find('\n') != std::string::npos) {
    std::abort();
  }
  (void)covers_robot(*grant, "sf-17");
}

void check_input(std::span<const std::uint8_t> input) {
  static const Grant grant = make_grant({});
  static const TokenParts valid_parts =
      split_token(sign_token(grant, get_issuer()).value()).value();
  static const Verifier verifier{{grant.issuer_key}, "fleet", [] { return kIssueTime; }};
  const std::string text{input.begin(), input.end()};
  if (verifier.verify_credential(std::as_bytes(input), grant.holder_key)) {
    std::abort();
  }
  check_token(text, grant, verifier);
  for (const std::size_t index : {0, 1}) {
    TokenParts parts = valid_parts;
    parts.at(index).insert(parts.at(index).size() - 1, "," + text);
    check_token(join_token(parts), grant, verifier);
  }
  for (const char* name : {"sub", "robots", "aud", "exp", "nbf", "key", "role"}) {
    TokenParts parts = valid_parts;
    parts[1].insert(parts[1].size() - 1, ",\"" + std::string{name} + "\":" + text);
    check_token(join_token(parts), grant, verifier);
  }
}

}  // namespace
}  // namespace mpdgram::grant

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  mpdgram::grant::check_input({data, size});
  return 0;
}
