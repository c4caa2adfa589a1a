#include "base/grant_error.h"

namespace mpdgram {

std::string_view describe_grant_error(GrantError error) {
  switch (error) {
    case GrantError::none:
      return "the grant is valid";
    case GrantError::unknown_issuer:
      return "the grant's issuer is not in the issuers file";
    case GrantError::invalid_signature:
      return "the grant's signature is not that of the issuer that its \"kid\" names";
    case GrantError::wrong_audience:
      return "the grant is for another audience; compare its \"aud\" with the setting `audience`";
    case GrantError::wrong_key:
      return "the grant is for another public key";
    case GrantError::not_yet_valid:
      return "the grant is not valid yet; check the clocks of its issuer and of the gateways";
    case GrantError::expired:
      return "the grant has expired; renew it, or check the clocks of its issuer and of the "
             "gateways";
    case GrantError::invalid_delegation:
      return "the delegation is not signed by the grant's key";
    case GrantError::expired_delegation:
      return "the delegation has expired or lasts too long; check the clocks of the console and of "
             "the gateways";
    case GrantError::unsupported:
      break;
  }
  return "the grant is malformed, or needs a later release";
}

}  // namespace mpdgram
