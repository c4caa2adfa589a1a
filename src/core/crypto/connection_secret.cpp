#include "core/crypto/connection_secret.h"

#include <algorithm>

#include "core/crypto/hash.h"

namespace mpdgram::crypto {

MultipathHmac compute_multipath_hmac(const ConnectionSecret& secret, Role sender,
                                     ByteView message) {
  const Secret key = derive_secret(secret.get_secret(sender).bytes, "mpdgram mp_hmac");
  const Secret digest = compute_hmac(key.bytes, {message});
  MultipathHmac hmac;
  std::copy_n(digest.bytes.begin(), hmac.size(), hmac.begin());
  return hmac;
}

}  // namespace mpdgram::crypto
