#pragma once

#include "core/membership/gateway_directory.h"
#include "core/wire/control_options.h"

namespace mpdgram::membership {

inline constexpr std::size_t kMaxGenerationCount = 8;

/// A series of lists in which the gateways of each have confirmed the next. A list that applies
/// without such a confirmation starts a new generation.
struct Generation {
  GatewayDirectory directory;
  wire::GatewayListId list_id;  ///< Of the list of `directory`.
  /// Whether two of its own gateways have published its list. The first generation always is.
  bool is_established = false;
};

/// The content of `learned-gateways`.
struct SavedState {
  std::vector<Generation> generations;
  /// Of the configuration under which the lists were learned. Releases up to 0.3.0 saved none.
  std::vector<PublicKey> configured_keys;
};

[[nodiscard]] std::string format_saved_state(const SavedState& state);
/// Returns at least one generation. Of a damaged `text`, that has the readable gateways of the
/// first generation, and no version.
[[nodiscard]] SavedState parse_saved_state(std::string_view text);

}  // namespace mpdgram::membership
