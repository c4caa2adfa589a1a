#pragma once

// A part of a gateway list's text, in the answer to a query. Options are readable on the wire, so
// it is encrypted, under a key that derives from the query's header key.

#include <optional>
#include <string>

#include <boost/container/static_vector.hpp>

#include "base/random_source.h"
#include "core/crypto/aead.h"

namespace mpdgram::handshake {

/// Keeps the answer smaller than the query. Only a list's last part is shorter, and may be empty.
inline constexpr std::size_t kListPartSize = 128;
inline constexpr std::size_t kListPartOverhead = sizeof(std::uint64_t) + crypto::kTagSize;
using SealedListPart =
    boost::container::static_vector<std::byte, kListPartSize + kListPartOverhead>;

/// Returns the part `part_number` of `text`, counted from 1. The number 0 gives no bytes.
[[nodiscard]] SealedListPart seal_list_part(const crypto::Secret& header_key, std::string_view text,
                                            std::uint32_t part_number, RandomSource& random);
/// Returns nothing if `part` is not authentic.
[[nodiscard]] std::optional<std::string> open_list_part(const crypto::Secret& header_key,
                                                        SealedListPart part);

}  // namespace mpdgram::handshake
