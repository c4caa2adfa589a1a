#pragma once

#include <string>
#include <vector>

#include "runtime/reconcile/input_segments.h"

namespace mpdgram::timeline {

/// Shortens each of `segments` that has no record about `robot`, which is a name or a public key,
/// to the commits that tell who wrote it. It decodes almost nothing: an opening record has the name
/// and the key verbatim (journal/log-tools-at-scale.md).
void shorten_unrelated_segments(std::vector<reconcile::InputSegment>& segments,
                                const std::string& robot);

}  // namespace mpdgram::timeline
