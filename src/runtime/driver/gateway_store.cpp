#include "runtime/driver/gateway_store.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "runtime/io/text_file.h"
#include "runtime/log/diagnostics.h"

namespace mpdgram::driver {
namespace {

constexpr const char* kStoreFileName = "learned-gateways";
constexpr std::size_t kMaxStoreFileSize = membership::kMaxGenerationCount << 18U;

bool has_configured_key(const RobotConfig& config, std::span<const PublicKey> keys) {
  return std::ranges::any_of(config.gateways, [&](const GatewayAddress& gateway) {
    return std::ranges::count(keys, gateway.public_key) > 0;
  });
}

/// Returns true if `gateways` has the key or the address of a configured gateway.
bool has_configured_gateway(const RobotConfig& config, std::span<const GatewayAddress> gateways) {
  return std::ranges::any_of(config.gateways, [&](const GatewayAddress& gateway) {
    return membership::find_same_gateway(gateways, gateway).has_value();
  });
}

/// A shared key proves nothing, because its gateway may have moved to another fleet. It must
/// suffice for a file without a recorded configuration, whose gateways may be the only ones left.
bool can_operator_use(const membership::SavedState& state, const RobotConfig& config) {
  const membership::GatewayDirectory& directory = state.generations.back().directory;
  if (state.configured_keys.empty()) {
    return has_configured_gateway(config, directory.list_gateways()) ||
           has_configured_key(config, directory.get_retired_keys());
  }
  return std::ranges::is_permutation(state.configured_keys, config.gateways, {}, {},
                                     &GatewayAddress::public_key);
}

/// A robot errs towards keeping its gateways, because nobody may be able to reach it otherwise.
bool can_robot_use(const membership::SavedState& state, const RobotConfig& config) {
  const membership::GatewayDirectory& directory = state.generations.back().directory;
  return state.configured_keys.empty() || has_configured_key(config, state.configured_keys) ||
         has_configured_key(config, directory.get_retired_keys()) ||
         has_configured_gateway(config, directory.get_list().gateways);
}

/// Appends the revocations of `state`. A list that one gateway alone may have caused does not count
/// against a configured key, because it could never be disputed here.
void append_revocations(const membership::SavedState& state, const RobotConfig& config,
                        std::vector<membership::InheritedRevocation>& revocations) {
  for (const membership::Generation& generation : state.generations) {
    for (const PublicKey& key : generation.directory.get_retired_keys()) {
      if (&generation == &state.generations.front() ||
          !has_configured_key(config, std::array{key})) {
        revocations.push_back({key, generation.list_id.version});
      }
    }
  }
}

}  // namespace

GatewayStore::StoreFile GatewayStore::select_file(const RobotConfig& config, bool is_operator) {
  StoreFile file;
  std::filesystem::path path = config.state_directory / kStoreFileName;
  for (int number = 2;; ++number) {
    std::string text = read_optional_text_file(path, kMaxStoreFileSize).value_or("");
    const membership::SavedState state = membership::parse_saved_state(text);
    if (state.generations.back().directory.list_gateways().empty()) {
      file.path = file.path.empty() ? path : file.path;
      return file;
    }
    if (file.path.empty() &&
        (is_operator ? can_operator_use(state, config) : can_robot_use(state, config))) {
      file.path = path;
      file.text = std::move(text);
    } else {
      append_revocations(state, config, file.other_revocations);
    }
    path.replace_filename(fmt::format("{}-{}", kStoreFileName, number));
  }
}

GatewayStore::GatewayStore(const RobotConfig& config, bool is_operator)
    : GatewayStore(config, select_file(config, is_operator)) {}

GatewayStore::GatewayStore(const RobotConfig& config, const StoreFile& file)
    : membership_(std::make_shared<membership::Membership>(derive_public_key(config.private_key),
                                                           config.gateways, file.text,
                                                           file.other_revocations)),
      // A file that records no configuration, or another one, is rewritten at the first save.
      file_(file.path, file.text.empty() ? membership_->format_text() : file.text,
            [](const std::string& text) { return text; }) {
  for (const GatewayAddress& gateway : config.gateways) {
    if (membership_->get_membership_state(gateway) == membership::MembershipState::retired &&
        std::ranges::count(file.other_revocations, gateway.public_key,
                           &membership::InheritedRevocation::key) > 0) {
      log::report_diagnostic(
          log::Severity::warning,
          fmt::format("the gateway {} is not used, because a gateway list in {} revokes its key",
                      gateway.address, config.state_directory.string()));
    }
  }
}

void GatewayStore::save_changes() {
  for (const auto& [is_warning, text] : membership_->take_notices()) {
    log::report_diagnostic(is_warning ? log::Severity::warning : log::Severity::info, text);
  }
  if (std::exchange(saved_revision_, membership_->get_revision()) != membership_->get_revision()) {
    file_.modify_content([&](std::string& text) {
      const std::string previous_text = std::exchange(text, membership_->format_text());
      return text != previous_text;
    });
  }
}

}  // namespace mpdgram::driver
