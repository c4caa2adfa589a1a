#pragma once

#include <cstdint>
#include <string>

namespace mpdgram::simulator {

/// Returns a random scenario for the default policy, in which one cellular path stays within the
/// conditions of the on-time guarantee while the others misbehave and fail.
[[nodiscard]] std::string generate_promise_scenario(std::uint64_t seed);

}  // namespace mpdgram::simulator
