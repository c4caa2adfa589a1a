#pragma once

#include "core/membership/gateway_directory.h"
#include "core/membership/inherited_revocation.h"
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
  /// The revocations of other files that this generation or an earlier one has ended.
  std::vector<InheritedRevocation> ended_revocations;
};

/// The content of `learned-gateways`.
struct SavedState {
  std::vector<Generation> generations;
  /// Of the configuration under which the lists were learned. Releases up to 0.3.0 saved none.
  std::vector<PublicKey> configured_keys;
  /// Only of a damaged file: the version of its first generation, or 0 if that is unreadable.
  std::optional<std::uint64_t> damaged_version;
};

[[nodiscard]] std::string format_saved_state(const SavedState& state);
/// Returns at least one generation. Of a damaged `text`, that has the readable gateways of the
/// first generation, and no version.
[[nodiscard]] SavedState parse_saved_state(std::string_view text);

/// Returns true if `generation` has ended `revocation`, or has a newer list that names its key.
/// No list is newer than a revocation of version 0, whose real version is lost.
[[nodiscard]] bool is_revocation_ended(const Generation& generation,
                                       const InheritedRevocation& revocation);
/// Returns the revocations of `other_states` that apply with `configured_gateways`, except those
/// that a confirmed list of the same fleet has ended.
[[nodiscard]] std::vector<InheritedRevocation> list_inherited_revocations(
    std::span<const SavedState> other_states, std::span<const GatewayAddress> configured_gateways);

}  // namespace mpdgram::membership
