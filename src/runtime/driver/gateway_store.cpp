#include "runtime/driver/gateway_store.h"

#include <algorithm>
#include <charconv>
#include <set>
#include <utility>

#include <fmt/format.h>

#include "runtime/io/text_file.h"
#include "runtime/log/diagnostics.h"

namespace mpdgram::driver {
namespace {

constexpr const char* kStoreFileName = "learned-gateways";
constexpr std::size_t kMaxStoreFileSize = 8 * membership::kMaxSignedListSize;

template <typename Keys>
bool has_configured_key(const RobotConfig& config, const Keys& keys) {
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
  const membership::GatewayDirectory& directory = state.directory;
  if (state.configured_keys.empty()) {
    return has_configured_gateway(config, directory.list_gateways()) ||
           has_configured_key(config, directory.get_retired_keys());
  }
  return std::ranges::is_permutation(state.configured_keys, config.gateways, {}, {},
                                     &GatewayAddress::public_key);
}

/// A robot errs towards keeping its gateways, because nobody may be able to reach it otherwise.
bool can_robot_use(const membership::SavedState& state, const RobotConfig& config) {
  const membership::GatewayDirectory& directory = state.directory;
  std::vector<GatewayAddress> members = directory.list_gateways();
  members.resize(directory.get_members().size());
  return state.configured_keys.empty() || has_configured_key(config, state.configured_keys) ||
         has_configured_key(config, directory.get_retired_keys()) ||
         has_configured_gateway(config, members);
}

std::filesystem::path get_store_path(const RobotConfig& config, unsigned file_number) {
  return config.state_directory /
         (file_number == 1 ? kStoreFileName : fmt::format("{}-{}", kStoreFileName, file_number));
}

/// Returns 1, and the numbers of the further files in the state directory.
std::set<unsigned> list_store_file_numbers(const RobotConfig& config) {
  std::set<unsigned> file_numbers{1};
  const std::string prefix = fmt::format("{}-", kStoreFileName);
  std::error_code error;
  for (std::filesystem::directory_iterator entry{config.state_directory, error};
       !error && entry != std::filesystem::directory_iterator{}; entry.increment(error)) {
    if (const std::string name = entry->path().filename(); name.starts_with(prefix)) {
      unsigned file_number = 1;
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), file_number);
      file_numbers.insert(file_number);
    }
  }
  return file_numbers;
}

/// Returns the index of the element of `states` to use, if any. A damaged one is the last choice,
/// and so is one of an earlier release for an operator.
std::optional<std::size_t> select_saved_state(std::span<const membership::SavedState> states,
                                              const RobotConfig& config, bool is_operator) {
  std::optional<std::size_t> fallback_index;
  for (std::size_t index = 0; index < states.size(); ++index) {
    const membership::SavedState& state = states[index];
    if (is_operator ? can_operator_use(state, config) : can_robot_use(state, config)) {
      if (is_operator ? !state.configured_keys.empty() : !state.is_damaged) {
        return index;
      }
      fallback_index = fallback_index.value_or(index);
    }
  }
  return fallback_index;
}

/// Warns of each configured or listed gateway that another file retires.
void report_inherited_revocations(const RobotConfig& config,
                                  const membership::Membership& membership) {
  std::set<std::string> addresses;
  for (const GatewayAddress& gateway : membership.get_gateways()) {
    if (membership.has_inherited_revocation(gateway.public_key) &&
        (membership.is_configured(gateway) ||
         membership.get_directory().get_members().contains(gateway))) {
      addresses.insert(gateway.address);
    }
  }
  for (const std::string& address : addresses) {
    log::report_diagnostic(
        log::Severity::warning,
        fmt::format("the gateway {} is not used, because a gateway list in {} revokes its key",
                    address, config.state_directory.string()));
  }
}

}  // namespace

GatewayStore::StoreFile GatewayStore::select_file(const RobotConfig& config, bool is_operator) {
  std::vector<StoreFile> files;
  std::vector<membership::SavedState> states;
  unsigned unused_file_number = 1;
  for (const unsigned file_number : list_store_file_numbers(config)) {
    StoreFile file{get_store_path(config, file_number)};
    file.text = read_optional_text_file(file.path, kMaxStoreFileSize).value_or("");
    membership::SavedState state = membership::parse_saved_state(file.text);
    const membership::GatewayDirectory& directory = state.directory;
    if (!directory.list_gateways().empty() || !directory.get_retired_keys().empty()) {
      files.push_back(std::move(file));
      states.push_back(std::move(state));
      unused_file_number += file_number == unused_file_number ? 1 : 0;
    }
  }
  StoreFile selected_file{get_store_path(config, unused_file_number)};
  if (const auto index = select_saved_state(states, config, is_operator)) {
    selected_file = std::move(files[*index]);
    states.erase(states.begin() + static_cast<std::ptrdiff_t>(*index));
  }
  selected_file.other_states = std::move(states);
  return selected_file;
}

GatewayStore::GatewayStore(const RobotConfig& config, bool is_operator)
    : GatewayStore(config, select_file(config, is_operator)) {}

GatewayStore::GatewayStore(const RobotConfig& config, const StoreFile& file)
    : membership_(std::make_shared<membership::Membership>(
          config.gateways, membership::get_fleet_identity(config), file.text, file.other_states)),
      // A file that records another configuration is rewritten at the first save.
      file_(file.path, file.text, [](const std::string& text) { return text; }) {
  report_inherited_revocations(config, *membership_);
  membership_->set_saved_list_id(membership_->get_list_id());
}

void GatewayStore::save_changes() {
  for (const auto& [is_warning, text] : membership_->take_notices()) {
    log::report_diagnostic(is_warning ? log::Severity::warning : log::Severity::info, text);
  }
  if (const std::uint64_t revision = membership_->get_text_revision();
      std::exchange(saved_revision_, revision) != revision) {
    file_.modify_content([&](std::string& text) {
      const std::string previous_text = std::exchange(text, membership_->format_text());
      return text != previous_text;
    });
    is_save_pending_ = true;
  }
  if (is_save_pending_ && file_.is_saved()) {
    is_save_pending_ = false;
    membership_->set_saved_list_id(membership_->get_list_id());
  }
}

}  // namespace mpdgram::driver
