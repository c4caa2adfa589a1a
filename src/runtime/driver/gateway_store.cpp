#include "runtime/driver/gateway_store.h"

#include <algorithm>
#include <atomic>
#include <charconv>
#include <set>
#include <utility>

#include <fmt/format.h>

#include "base/error.h"
#include "runtime/io/text_file.h"
#include "runtime/log/diagnostics.h"
#include "runtime/log/state_file.h"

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

std::filesystem::path get_store_path(const std::filesystem::path& directory, unsigned file_number) {
  return directory /
         (file_number == 1 ? kStoreFileName : fmt::format("{}-{}", kStoreFileName, file_number));
}

/// Returns 1, and the numbers of the further files in `directory`.
Result<std::set<unsigned>> list_store_file_numbers(const std::filesystem::path& directory) {
  std::set<unsigned> file_numbers{1};
  const std::string prefix = fmt::format("{}-", kStoreFileName);
  std::error_code error;
  for (std::filesystem::directory_iterator entry{directory, error};
       !error && entry != std::filesystem::directory_iterator{}; entry.increment(error)) {
    if (const std::string name = entry->path().filename(); name.starts_with(prefix)) {
      unsigned file_number = 1;
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), file_number);
      file_numbers.insert(file_number);
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(to_error_code(error.value()), "{}: cannot list the directory: {}",
                      directory.string(), error.message());
  }
  return file_numbers;
}

/// The files that have a gateway or a revocation. The vectors have one element for each.
struct StoreFiles {
  std::vector<std::filesystem::path> paths;
  std::vector<std::string> texts;
  std::vector<membership::SavedState> states;
};

Result<void> read_store_file(const std::filesystem::path& path, StoreFiles& files) {
  if (std::error_code error; is_directory(path, error)) {
    return {};  // It has no revocations, and the writer reports it.
  }
  return read_optional_text_file(path, kMaxStoreFileSize).map([&](std::string text) {
    membership::SavedState state = membership::parse_saved_state(text);
    if (state.is_damaged && !text.empty()) {
      log::report_diagnostic(
          log::Severity::warning,
          fmt::format("{} is damaged, so only its readable lines apply", path.string()));
    }
    if (!state.directory.list_gateways().empty() || !state.directory.get_retired_keys().empty()) {
      files.paths.push_back(path);
      files.texts.push_back(std::move(text));
      files.states.push_back(std::move(state));
    }
  });
}

Result<void> read_store_files(const std::filesystem::path& directory, StoreFiles& files) {
  return list_store_file_numbers(directory).and_then([&](const std::set<unsigned>& file_numbers) {
    Result<void> result;
    for (auto number = file_numbers.begin(); result && number != file_numbers.end(); ++number) {
      result = read_store_file(get_store_path(directory, *number), files);
    }
    return result;
  });
}

std::filesystem::path find_unused_path(const std::filesystem::path& directory,
                                       const StoreFiles& files) {
  unsigned file_number = 1;
  while (std::ranges::count(files.paths, get_store_path(directory, file_number)) > 0) {
    ++file_number;
  }
  return get_store_path(directory, file_number);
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

struct GatewayStore::SharedFile {
  SharedFile(std::filesystem::path path, std::string text)
      : content(std::move(path), std::move(text), [](const std::string& value) { return value; }) {}

  log::StateFile<std::string> content;
  std::atomic<std::uint64_t> change_count = 0;  ///< Changes only with `content`.
};

Result<std::shared_ptr<GatewayStore>> GatewayStore::open(
    const RobotConfig& config, bool is_operator,
    std::span<const std::filesystem::path> former_directories) {
  StoreFiles files;
  Result<void> result = read_store_files(config.state_directory, files);
  const std::size_t writable_count = files.paths.size();
  for (const std::filesystem::path& directory : former_directories) {
    result = result.and_then([&] { return read_store_files(directory, files); });
  }
  if (!result) {
    return make_error(result.error().code,
                      "{}; the stored gateway list may revoke any gateway, so repair it, or "
                      "delete it to forget its revocations",
                      result.error().message);
  }
  const auto index = select_saved_state(files.states, config, is_operator);
  const bool is_writable = index && *index < writable_count;
  const std::string text = index ? files.texts[*index] : "";
  if (is_writable) {
    files.states.erase(files.states.begin() + static_cast<std::ptrdiff_t>(*index));
  }
  auto store = std::make_shared<GatewayStore>();
  store->membership_ = std::make_shared<membership::Membership>(
      config.gateways, membership::get_fleet_identity(config), text, files.states);
  report_inherited_revocations(config, *store->membership_);
  store->membership_->set_saved_list_id(store->membership_->get_list_id());
  // A file that records another configuration is rewritten at the first save.
  store->file_ = is_writable ? std::make_shared<SharedFile>(files.paths[*index], text)
                             : std::make_shared<SharedFile>(
                                   find_unused_path(config.state_directory, files), "");
  return store;
}

std::shared_ptr<GatewayStore> GatewayStore::make_replica() const {
  auto replica = std::make_shared<GatewayStore>(*this);
  replica->membership_ = std::make_shared<membership::Membership>(*membership_);
  return replica;
}

void GatewayStore::save_changes() {
  for (const auto& [is_warning, text] : membership_->take_notices()) {
    log::report_diagnostic(is_warning ? log::Severity::warning : log::Severity::info, text);
  }
  if (const bool has_changed = saved_revision_ != membership_->get_text_revision();
      has_changed || merged_change_count_ != file_->change_count) {
    file_->content.modify_content([&](std::string& text) {
      if (merged_change_count_ != file_->change_count) {
        membership_->merge_text(text);
      }
      const std::string previous_text =
          has_changed ? std::exchange(text, membership_->format_text()) : text;
      merged_change_count_ = file_->change_count += text != previous_text ? 1 : 0;
      return text != previous_text;
    });
    saved_revision_ = membership_->get_text_revision();
    is_save_pending_ = true;
  }
  if (is_save_pending_ && file_->content.is_saved()) {
    is_save_pending_ = false;
    membership_->set_saved_list_id(membership_->get_list_id());
  }
}

std::string GatewayStore::get_error() const { return file_->content.get_error(); }

}  // namespace mpdgram::driver
