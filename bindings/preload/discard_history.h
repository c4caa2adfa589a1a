#pragma once

// The datagrams that this process, and those forked with it, have recently discarded as expired.

#include "base/receipt_format.h"

namespace mpdgram::preload {

/// Returns a value that identifies a datagram, except by chance.
[[nodiscard]] std::uint64_t hash_token(const receipts::Token& token);

void record_discard(const receipts::Token& token);
[[nodiscard]] bool was_discarded(const receipts::Token& token);

}  // namespace mpdgram::preload
