#include "base/redaction.h"

#include <algorithm>

namespace mpdgram {

std::string redact_private_keys(std::string message) {
  constexpr std::string_view kBase64Characters =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/=";
  for (auto start = message.find(kPrivateKeyPrefix); start != std::string::npos;
       start = message.find(kPrivateKeyPrefix, start)) {
    start += kPrivateKeyPrefix.size();
    const auto end = std::min(message.find_first_not_of(kBase64Characters, start), message.size());
    if (end > start) {
      message.replace(start, end - start, "[redacted]");
    }
  }
  return message;
}

}  // namespace mpdgram
