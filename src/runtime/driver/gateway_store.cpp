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

std::string read_store_file(const std::filesystem::path& path) {
  return read_optional_text_file(path, kMaxStoreFileSize).value_or("");
}

bool is_of_other_fleet(const std::string& text, const RobotConfig& config, bool is_operator) {
  const membership::SavedState state = membership::parse_saved_state(text);
  return !state.generations.back().directory.list_gateways().empty() &&
         (is_operator || !state.configured_keys.empty()) &&
         std::ranges::none_of(config.gateways, [&](const GatewayAddress& gateway) {
           return text.find(to_string(gateway.public_key)) != std::string::npos;
         });
}

std::filesystem::path select_store_file(const RobotConfig& config, bool is_operator) {
  std::filesystem::path path = config.state_directory / kStoreFileName;
  for (int number = 2; is_of_other_fleet(read_store_file(path), config, is_operator); ++number) {
    path.replace_filename(fmt::format("{}-{}", kStoreFileName, number));
  }
  return path;
}

}  // namespace

GatewayStore::GatewayStore(const RobotConfig& config, bool is_operator)
    : GatewayStore(config, select_store_file(config, is_operator)) {}

GatewayStore::GatewayStore(const RobotConfig& config, const std::filesystem::path& path)
    : membership_(std::make_shared<membership::Membership>(derive_public_key(config.private_key),
                                                           config.gateways, read_store_file(path))),
      file_(path, membership_->format_text(), [](const std::string& text) { return text; }) {}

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
