#pragma once

#include <cstdint>
#include <string>

namespace mpdgram::simulator {

/// Returns random [[gateway_list]] tables: a complete list, some wrong or partial ones on one or
/// all gateways, and at `end_s` a complete list again.
[[nodiscard]] std::string generate_list_changes(std::uint64_t seed, std::uint32_t gateway_count,
                                                std::uint32_t end_s);

}  // namespace mpdgram::simulator
