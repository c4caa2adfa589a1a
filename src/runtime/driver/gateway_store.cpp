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

/// Returns the text of a new file, in which the configured ones of `retired_keys` stay revoked.
std::string format_initial_text(const RobotConfig& config,
                                std::span<const PublicKey> retired_keys) {
  membership::SavedState state = membership::parse_saved_state({});
  for (const GatewayAddress& gateway : config.gateways) {
    if (std::ranges::count(retired_keys, gateway.public_key) > 0) {
      state.generations.front().directory.add_retired_keys(std::array{gateway.public_key});
      log::report_diagnostic(
          log::Severity::warning,
          fmt::format("the gateway {} is not used, because a gateway list in {} revokes its key",
                      gateway.address, config.state_directory.string()));
    }
  }
  return membership::format_saved_state(state);
}

}  // namespace

GatewayStore::StoreFile GatewayStore::select_file(const RobotConfig& config, bool is_operator) {
  std::filesystem::path path = config.state_directory / kStoreFileName;
  std::vector<PublicKey> retired_keys;
  for (int number = 2;; ++number) {
    std::string text = read_optional_text_file(path, kMaxStoreFileSize).value_or("");
    const membership::SavedState state = membership::parse_saved_state(text);
    const membership::GatewayDirectory& directory = state.generations.back().directory;
    if (directory.list_gateways().empty()) {
      return {path, format_initial_text(config, retired_keys)};
    }
    if (is_operator ? can_operator_use(state, config) : can_robot_use(state, config)) {
      return {path, std::move(text)};
    }
    std::ranges::copy(directory.get_retired_keys(), std::back_inserter(retired_keys));
    path.replace_filename(fmt::format("{}-{}", kStoreFileName, number));
  }
}

GatewayStore::GatewayStore(const RobotConfig& config, bool is_operator)
    : GatewayStore(config, select_file(config, is_operator)) {}

GatewayStore::GatewayStore(const RobotConfig& config, const StoreFile& file)
    : membership_(std::make_shared<membership::Membership>(derive_public_key(config.private_key),
                                                           config.gateways, file.text)),
      // A file that records no configuration, or another one, is rewritten at the first save.
      file_(file.path,
            membership_->get_directory().list_gateways().empty() ? membership_->format_text()
                                                                 : file.text,
            [](const std::string& text) { return text; }) {}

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
