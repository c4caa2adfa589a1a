#pragma once

// Conversion of the C++ API's results to C structures.

#include <memory_resource>

#include "mpdgram/endpoint.h"
#include "mpdgram/mpdgram.h"

namespace mpdgram::api::c {

/// Owns the strings, arrays and nested structures that a converted result points to.
using Arena = std::pmr::monotonic_buffer_resource;

[[nodiscard]] mpdgram_datagram convert_datagram(const Datagram& datagram);
[[nodiscard]] mpdgram_send_rate convert_send_rate(const SendRate& rate);
[[nodiscard]] mpdgram_event convert_event(Arena& arena, const Event& event);
[[nodiscard]] const mpdgram_statistics* convert_statistics(Arena& arena,
                                                           const Statistics& statistics);

}  // namespace mpdgram::api::c
